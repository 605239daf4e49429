"""The host of a tried member dies in the first stage of an `apply`, which goes back. Later the host returns
(--control: another host dies in that stage, and the member's only after `apply` has ended)."""
import json
import time

from port import SOURCE
from rig import CONTROL, Broken, Cluster, main, runs, spawn, until, write

FILE = """module = "ledger.py"
[federate.meter]
type = "Guard"
pin = "c"
[federate.others]
type = "Guard"
count = 4
pin = "a"
[subscriber.charges]
from = "meter.out"
"""


def scenario():
    write("ledger.py", SOURCE)
    write("fed.toml", FILE)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    write("ledger.py", SOURCE.replace("set(self.params.margin)", "set(-1)"))
    with open("apply.json", "w") as out:
        words = ["apply", "fed.toml", "--json", "--trial", "4s", "--cluster", "cluster.toml"]
        job = spawn(words, "apply.log", stdout=out)
    until("the first stage", lambda: "watching" in open("apply.log").read())
    time.sleep(1)
    cluster.kill("b" if CONTROL else "c")
    job.wait(60)
    answer = json.load(open("apply.json"))
    if answer["result"] != "went back" or "in all" in open("apply.log").read():
        raise Broken(str(answer))
    write("ledger.py", SOURCE)
    ended = cluster.now()
    if CONTROL:
        cluster.start("b")
        cluster.kill("c")
    time.sleep(3)
    cluster.start("c")
    sent = cluster.tail("--durable", "charges", seconds=4)
    later = [m["value"] for m in sent if m["tag"]["time_ns"] > ended]
    if not later:
        raise Broken("no ticks")
    return -1 in later, f"shards {answer['shards_behind']} were behind; ticks after apply: {runs(later)}"


main(scenario)
