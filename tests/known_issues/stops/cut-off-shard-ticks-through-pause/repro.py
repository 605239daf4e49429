"""Node c runs on while it is cut off from `stop` and its peers. Control: it is dead instead."""
import os
import signal
import subprocess
import time

from rig import CONTROL, Cluster, main, until, write

FILE = f"""module = "{os.path.dirname(os.path.abspath(__file__))}/meters.py"
federate.near = {{ type = "Meter", pin = "a", copies = 1 }}
federate.far = {{ type = "Meter", pin = "c", copies = 1 }}
federate.book = {{ type = "Book", complete = true }}
connect = [{{ from = "near", to = "book" }}, {{ from = "far", to = "book" }}]
"""


def ticks(meter):
    name = f"meter-{meter}.txt"
    return {int(line) for line in open(name)} if os.path.exists(name) else set()


def judge(cluster):
    now = max(shard.get("now_ns", 0) for shard in cluster.status()["shards"])
    until("both meters", lambda: all(max(ticks(meter), default=0) > now for meter in (0, 1)))
    near, far = ({tick for tick in ticks(meter) if tick <= now} for meter in (0, 1))
    return near != far, f"of the same timer, one meter had {len(near)} ticks and the other {len(far)}"


def rule(*words):
    subprocess.run(["ip", "rule", *words], check=True)


def scenario():
    write("fed.toml", FILE)
    cluster = Cluster()
    cluster.init()
    cluster.start("ab", wait=False)
    cluster.start("c", "--fault", "at=15s,node=2,cut=1h")
    until("the cut", lambda: max(ticks(0), default=0) > 14e9)
    time.sleep(3)
    if CONTROL:
        cluster.end("c", signal.SIGKILL)
    rule("add", "pref", "100", "lookup", "local"), rule("del", "pref", "0")
    rule("add", "pref", "10", "ipproto", "tcp", "dport", "7402", "unreachable")
    cluster.tw("stop", "--timeout", "2s", ok=(2,))
    rule("del", "pref", "10")
    time.sleep(4)
    cluster.end(how=signal.SIGKILL)
    cluster.start()
    return judge(cluster)


main(scenario)
