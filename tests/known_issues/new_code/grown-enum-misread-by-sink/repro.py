"""An enum gains `refund` by a rolling restart. The next version puts `fee` before it. Does the sink misread
refunds? With --control `fee` is put after it."""
import os
import time

from rig import CONTROL, Cluster, main, until, write

CODE = """
import enum
import os
from dataclasses import dataclass
import tagwarden as tw

Kind = enum.Enum("Kind", "%s")

class Clerk(tw.Federate):
    @dataclass
    class State:
        seen: int = 0
    state: State
    amount = tw.Input(int)
    kind = tw.Output(Kind)

    @tw.on(amount, writes=[kind])
    def sort(self, amount):
        self.state.seen += 1
        self.kind.set(Kind.refund if amount < 0 else Kind.charge)

class Till(tw.Sink):
    kind = tw.Input(Kind)

    @tw.on(kind)
    def book(self, got):
        with open("booked", "a") as file:
            print(got.value.name, file=file)
"""
FILE = """module = "m.py"
ingress.gate = {}
federate.clerk.type = "Clerk"
federate.till.type = "Till"
connect = [{ from = "gate", to = "clerk" }, { from = "clerk", to = "till" }]
"""


def booked():
    return open("booked").read().split() if os.path.exists("booked") else []


def send(cluster, amount):
    before = len(booked())
    cluster.publish([{"port": "gate", "value": amount}])
    until("the booking", lambda: len(booked()) > before)
    return booked()[-1]


def scenario():
    write("m.py", CODE % "charge"), write("fed.toml", FILE)
    cluster = Cluster()
    cluster.init(), cluster.start()
    send(cluster, 5)
    write("m.py", CODE % "charge refund")
    cluster.tw("restart")
    time.sleep(1)
    if send(cluster, -5) != "refund":
        raise RuntimeError(booked())
    write("m.py", CODE % ("charge refund fee" if CONTROL else "charge fee refund"))
    restart = cluster.tw("restart", "--timeout", "15s", ok=None)
    if any(node.poll() is not None for node in cluster.nodes.values()):
        return False, "a node refused the third version"
    got = [send(cluster, -5) for _ in range(3)]
    return got != ["refund"] * 3, f"3 refunds were booked as {got}; restart exited {restart.returncode}"


main(scenario)
