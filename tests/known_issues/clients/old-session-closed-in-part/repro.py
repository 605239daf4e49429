"""An earlier version saves a session on two shards. After the upgrade it is closed. Is it forgotten on both?

It needs TAGWARDEN_OLD_PREFIX. With --control the closer first looks both ports up.
"""
import os

import rig as module
from rig import CONTROL, HERE, TW, main

FEDERATION = f"""
module = "{HERE}/echo.py"
ingress.gate = {{ count = 2, pin = {{ step = 1 }} }}
federate.echo = {{ type = "Echo", count = 2 }}
connect = [{{ from = "gate.out", to = "echo.given" }}]
"""


def test(rig):
    import tagwarden as tw

    module.TW = os.environ["TAGWARDEN_OLD_PREFIX"] + "/bin/tagwarden"
    rig.create(FEDERATION)
    rig.start_all()
    lines = [{"port": f"gate[{port}]", "value": {"amount": 1}} for port in range(2)]
    rig.run("publish", "--session", "shift", lines=lines).check_returncode()
    rig.run("stop").check_returncode()
    for node in rig.nodes.values():
        node.wait(20)
    module.TW = TW
    rig.start_all()
    with tw.Client(cluster="cluster.toml") as client:
        with client.publisher("shift") as closer:
            if CONTROL:
                closer.ports("gate")
            closer.close_session()
        with client.publisher("shift") as publisher:
            left = [port.saved_earlier() for port in publisher.ports("gate")]
    return any(left), f"after close_session(), saved_earlier is {left}"


main(test)
