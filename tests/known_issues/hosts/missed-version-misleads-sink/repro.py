"""A sink's node misses the version in which 2 is GO, and starts with STOP while the others are frozen.

--control: they answer.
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
        self.order.set(Order.__members__.get("GO", Order.WAIT))


class Drive(tw.Sink):
    order = tw.Input(Order)

    @tw.on(order)
    def obey(self, order):
        if order.value != Order.WAIT:
            with open("obeyed.txt", "a") as file:
                print(order.value.name, file=file)
"""
FILE = """module = "crane.py"
federate.guard.type = "Guard"
federate.drive = { type = "Drive", pin = "a" }
connect = [{ from = "guard.order", to = "drive.order", apart = true }]
"""


def scenario():
    write("fed.toml", FILE)
    write("obeyed.txt", "")
    write("crane.py", MODULE % "")
    cluster = Cluster()

    def codes():
        return {code for shard in cluster.status()["shards"] for code in shard.get("code", [])}

    cluster.init(), cluster.start()
    first = codes()
    write("crane.py", MODULE % "GO = 2")
    for name in "bc":
        cluster.kill([name], signal.SIGTERM), cluster.start([name])
    cluster.kill(["a"])
    until("the move", lambda: codes() - first)
    write("crane.py", MODULE % "STOP = 2")
    write("a.log", "")
    others = [] if CONTROL else [cluster.nodes[name] for name in "bc"]
    for node in others:
        node.send_signal(signal.SIGSTOP)
    cluster.start(["a"], wait=False)
    until("a verdict", lambda: "ready on" in read("a.log") or cluster.nodes["a"].poll() is not None)
    for node in others:
        node.send_signal(signal.SIGCONT)
    until("a command", lambda: read("obeyed.txt") or cluster.nodes["a"].poll() is not None)
    obeyed = set(read("obeyed.txt").split())
    return "STOP" in obeyed, f"the guard sends GO, and the drive obeys {sorted(obeyed)}"


main(scenario)
