"""A shard works off a backlog during a stop. --control: it has none."""
import time

from rig import CONTROL, Cluster, main, spawn, write

MODULE = """
import time
import tagwarden as tw

class Planner(tw.Federate):
    tick = tw.Timer(period=10 * tw.ms)

    @tw.on(tick)
    def plan(self) -> None:
        time.sleep(%s)
"""


def scenario():
    write("yard.py", MODULE % (0 if CONTROL else 0.03))
    write("fed.toml", 'module = "yard.py"\nfederate.planner.type = "Planner"\n')
    cluster = Cluster("a", copies=1)
    cluster.init()
    cluster.start()
    time.sleep(5)
    stop = spawn(["stop", "--cluster", "cluster.toml"], "stop.log")
    while stop.poll() is None:
        status = cluster.status() or {"troubles": []}
        for trouble in status["troubles"]:
            lag = status["shards"][0].get("lag_ns") or 0
            if "has stood at the stop tag" in trouble["text"] and lag > 0:
                return True, f"while it still worked, {lag / 1e9:.1f} s behind: {trouble['text']}"
        time.sleep(0.5)
    return False, "the shard was never said to stand while it worked"


main(scenario)
