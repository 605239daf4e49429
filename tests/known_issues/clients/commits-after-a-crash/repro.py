"""A federate damages its neighbour's state and crashes. Is the damage committed? With --control it only
crashes."""
import time

from rig import CONTROL, main

DAMAGE = 10**9
FEDERATION = """
module = "module.so"
ingress.gate = {}
federate.counter.type = "Counter"
federate.rogue.type = "Rogue"
connect = [{ from = "gate", to = "rogue" }]
together = [{ federates = ["gate", "counter", "rogue"] }]
"""


def test(rig):
    import tagwarden as tw

    rig.module("module.cpp")
    rig.create(FEDERATION, nodes=1)
    rig.start_all()
    with tw.Client(cluster="cluster.toml") as client, client.subscribe("counter.out") as reader:
        counts = [reader.next(30).value]
        rig.run("publish", "gate", lines=[0 if CONTROL else DAMAGE]).check_returncode()
        end = time.monotonic() + 5
        while time.monotonic() < end:
            counts += [message.value for message in reader.take(timeout=0.5)]
    if "rogue was stopped" not in open("n0.log").read():
        raise RuntimeError("the federate did not crash")
    wrong = sum(count > DAMAGE for count in counts)
    return wrong > 0, f"{wrong} damaged counts were committed after the node knew of the crash"


main(test)
