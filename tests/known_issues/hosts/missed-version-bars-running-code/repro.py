"""A node misses a version, starts once with one that clashes, and is given the running one.

--control: the later version does not clash.
"""
import signal

from rig import CONTROL, Cluster, main, read, until, write

MODULE = """
import enum

import tagwarden as tw


class Order(enum.Enum):
    WAIT = 0
    SLOW = 1
    %s


class Guard(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    order = tw.Output(Order)

    @tw.on(tick, writes=[order])
    def decide(self):
        self.order.set(list(Order)[-1])
"""
FILE = """module = "crane.py"
federate.guard.type = "Guard"
"""


def refusal(cluster, name):
    """Starts that node, and returns why it gave up, if it did."""
    write(name + ".log", "")
    cluster.start([name], wait=False)
    until("a verdict", lambda: cluster.nodes[name].poll() is not None or "ready on" in read(name + ".log"))
    if cluster.nodes[name].poll() is None:
        return None
    return next(line.strip() for line in read(name + ".log").splitlines() if "type changed" in line)


def scenario():
    write("fed.toml", FILE)
    write("crane.py", MODULE % "")
    cluster = Cluster()
    cluster.init(), cluster.start()
    first = cluster.status()["shards"][0]["code"]
    write("crane.py", MODULE % "GO = 2")
    for name in "bc":
        cluster.kill([name], signal.SIGTERM), cluster.start([name])
    cluster.kill(["a"])
    until("the move", lambda: cluster.status()["shards"][0].get("code") not in (None, first))
    write("crane.py", MODULE % ("STOP = 3" if CONTROL else "STOP = 2"))
    if refusal(cluster, "a") is None:
        cluster.kill(["a"])
    write("crane.py", MODULE % "GO = 2")
    cause = refusal(cluster, "a")
    return cause is not None, f"with the code that its shard runs, the node's refusal: {cause}"


main(scenario)
