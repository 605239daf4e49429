"""New code reads a list within a message as a dict, and a message has one key twice. --control: the plan was
made with the dict."""
import json

from rig import CONTROL, main, until

MODULE = """
from dataclasses import dataclass
import tagwarden as tw

@dataclass
class Fee:
    key: str
    value: int

@dataclass
class Visit:
    fees: dict[str, int]

class Ledger(tw.Federate):
    visit = tw.Input(Visit)
    booked = tw.Output(int)

    @tw.on(visit, writes=[booked])
    def book(self, visit: Visit) -> None:
        self.booked.set(sum(visit.fees.values()))
"""

FILE = """
module = "ledger.py"
ingress.gate = {}
federate.ledger.type = "Ledger"
subscriber.books.from = "ledger.booked"
connect = [{ from = "gate", to = "ledger.visit" }]
"""


def visit(*fees):
    return json.dumps({"fees": [{"key": key, "value": value} for key, value in fees]})


def scenario(rig):
    rig.write("ledger.py", MODULE if CONTROL else MODULE.replace("dict[str, int]", "list[Fee]"))
    rig.write("fed.toml", FILE)
    rig.create(1)
    rig.ask("stop")
    rig.nodes[0].wait(20)
    rig.write("ledger.py", MODULE)
    rig.node(0)
    books = rig.tail("--durable", "books")
    first = visit(("lift", 5), ("lift", 5))
    taken = rig.ask("publish", "gate", input=first, check=False).returncode
    rig.ask("publish", "gate", input=visit(("lift", 77)))

    def quarantines():
        shards = json.loads(rig.ask("status", "--json", check=False).stdout)["shards"]
        return [each["reason"] for shard in shards for each in shard["quarantined"]]

    until(lambda: any(each["value"] == 77 for each in books()) or quarantines(), 20, "the second message")
    if reasons := quarantines():
        return "twice" in reasons[0], f"publish exited with {taken}, and the reader is out: {reasons[0]!r}"
    return False, f"publish exited with {taken}, and the next message was booked"


main(scenario)
