"""A dict's keys are an enum whose `_missing_` gives UNKNOWN, and a message has two new kinds.

With --control it has one.
"""
import json

import books
from rig import CONTROL, main, until

MODULE = """
import enum
import tagwarden as tw

class Kind(enum.Enum):
    UNKNOWN = 0
    DRY = 1

    @classmethod
    def _missing_(cls, value):
        return cls.UNKNOWN

class Ledger(tw.Federate):
    charge = tw.Input(dict[Kind, int])
    booked = tw.Output(int)

    @tw.on(charge, writes=[booked])
    def book(self, counts) -> None:
        self.booked.set(sum(counts.values()))
"""


def scenario(rig):
    rig.write("ledger.py", MODULE)
    rig.write("fed.toml", books.FILE % "node")
    rig.create(1)
    messages = rig.tail("--durable", "books")
    counts = [{"key": key, "value": 1} for key in (1 if CONTROL else 7, 8)]
    rig.ask("publish", "gate", input=json.dumps(counts), check=CONTROL)
    rig.ask("publish", "gate", input='[{"key": 1, "value": 5}]')
    booked = until(lambda: 5 in [message["value"] for message in messages()], 8)
    status = rig.ask("status", check=False).stdout.splitlines()
    return not booked, next((line for line in status if "QUARANTINED" in line), "nothing is quarantined")


main(scenario, in_memory=True)
