"""A pinned node's disk dies just after a start with new code. One lost disk must not leave its shard
standing."""
import os
import shutil

from rig import CONTROL, Cluster, build, main, until, write

FILE = """module = "tariff.so"
[ingress.gate]
pin = "a"
[federate.ledger]
type = "Ledger"
pin = "a"
[[connect]]
from = "gate"
to = "ledger.charges"
"""


def scenario():
    build("tariff.cpp", "tariff.so", "-DTARIFF=1")
    build("tariff.cpp", "next.so", "-DTARIFF=2")
    write("fed.toml", FILE)
    cluster = Cluster()
    cluster.init(), cluster.start()
    cluster.publish([{"amount": 100}] * 10, "gate")
    os.rename("next.so", "tariff.so")
    cluster.kill()
    cluster.start()
    if CONTROL:
        until("the go-ahead", lambda: cluster.tw("status", "--copies", ok=None).returncode == 0)
    cluster.kill("a")
    shutil.rmtree("data/a")
    cluster.tw("init", "fed.toml", "--data", "data", "--name", "a", "--replace", cluster.ticket)
    cluster.start("a", wait=False)
    if cluster.publish([{"amount": 0}], "gate", "--timeout", "30s", ok=(0, 2)).returncode == 0:
        total = cluster.tail("ledger.total")[-1]["value"]["total"]
        return total != 1000, f"the shard went on, with {total} of 1000"
    troubles = "; ".join(
        t["text"] for t in cluster.status()["troubles"] if t["kind"] in ("code", "no_leader")
    )
    return True, "30 s after its disk was replaced the shard still takes nothing: " + troubles


main(scenario)
