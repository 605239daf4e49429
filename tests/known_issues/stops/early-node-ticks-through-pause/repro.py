"""Node c is dead through a stop, and then starts 6 s before the others. Control: all start together."""
import os
import signal
import time

from rig import CONTROL, Cluster, main, until, write

FILE = f"""module = "{os.path.dirname(os.path.abspath(__file__))}/meters.py"
federate.near = {{ type = "Meter", pin = "a", copies = 1 }}
federate.far = {{ type = "Meter", pin = "c", copies = 1 }}
federate.book = {{ type = "Book", deadline = "1h" }}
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


def scenario():
    write("fed.toml", FILE)
    cluster = Cluster()
    cluster.init(), cluster.start()
    until("some ticks", lambda: len(ticks(1)) > 5)
    cluster.end("c", signal.SIGKILL)
    cluster.tw("stop", "--timeout", "2s", ok=(2,))
    time.sleep(4)
    cluster.end(how=signal.SIGKILL)
    cluster.start("c", wait=False)
    time.sleep(0 if CONTROL else 6)
    cluster.start("ab")
    return judge(cluster)


main(scenario)
