"""The file is edited for tonight's change and tried with --dry-run. Then one federate hangs. The rest must
run on."""
import time

from rig import CONTROL, Cluster, build, main, write

FILE = """module = "hang.so"
[ingress.gate]
count = 2
[federate.ledger]
type = "Ledger"
count = 2
time_limit = "2s"
[[connect]]
from = "gate"
to = "ledger.charges"
together = true
"""


def scenario():
    build("hang.cpp", "hang.so")
    write("fed.toml", FILE)
    cluster = Cluster()
    cluster.init(), cluster.start()
    if not CONTROL:
        write("fed.toml", FILE.replace("count = 2", "count = 3"))
        cluster.change("--dry-run", ok=(0,))
    cluster.publish([{"amount": -1}], "gate[0]", "--timeout", "1s", ok=(0, 2))
    time.sleep(20)
    dead = [n for n, node in cluster.nodes.items() if node.poll() is not None]
    done = cluster.publish([{"amount": 1}], "gate[1]", "--timeout", "10s", ok=(0, 2))
    return (
        bool(dead) or done.returncode != 0,
        (
            f"nodes that have exited: {', '.join(dead) or 'none'}; a charge for the other "
            f"ledger is {'not ' if done.returncode else ''}saved"
        ),
    )


main(scenario)
