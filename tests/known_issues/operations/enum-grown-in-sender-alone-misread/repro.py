"""An enum gains `refund` in the sender's module alone. Then both modules put `fee` before it.
--control: they put `fee` after it."""
import os

from rig import CONTROL, Cluster, main, until, write

HEAD = """import enum
from dataclasses import dataclass
import tagwarden as tw
Kind = enum.Enum("Kind", {}, start=0)
@dataclass
class Entry:
    kind: Kind
"""
DESK = """
@dataclass
class Go:
    n: int
class Desk(tw.Federate):
    given = tw.Input(Go)
    out = tw.Output(Entry)
    @tw.on(given, writes=[out])
    def see(self, go: Go) -> None:
        self.out.set(Entry(Kind["refund"]))
"""
TILL = """
class Till(tw.Sink):
    given = tw.Input(Entry)
    @tw.on(given)
    def see(self, got: tw.Delivery[Entry]) -> None:
        with open("book", "a") as book:
            print(got.value.kind.name, file=book)
"""
FILE = """module = ["desk.py", "till.py"]
ingress.gate = {}
federate.desk.type = "Desk"
federate.till.type = "Till"
connect = [{ from = "gate", to = "desk.given" }, { from = "desk.out", to = "till.given" }]
"""


def scenario():
    first = ["sale", "void"]
    last = first + (["refund", "fee"] if CONTROL else ["fee", "refund"])
    write("desk.py", HEAD.format(first) + DESK), write("till.py", HEAD.format(first) + TILL)
    write("fed.toml", FILE)
    cluster = Cluster("a", copies=1)
    cluster.init(), cluster.start()
    write("desk.py", HEAD.format(first + ["refund"]) + DESK)
    cluster.tw("restart", "--allow-outage", "--wait", "20s")
    write("desk.py", HEAD.format(last) + DESK), write("till.py", HEAD.format(last) + TILL)
    code = cluster.tw("restart", "--allow-outage", "--wait", "20s", ok=(0, 2)).returncode
    if cluster.nodes["a"].poll() is not None:
        with open("a.log") as log:
            if "type changed" in log.read():
                return False, "the node refused the renumbered enum"
    cluster.publish([{"n": 1}], "gate")
    until("the booking", lambda: os.path.exists("book") and os.path.getsize("book"))
    with open("book") as book:
        booked = book.read().strip()
    return booked != "refund", f"restart exited with {code}, and a refund was booked as: {booked}"


main(scenario)
