"""One message that Python cannot decode lies in a batch of `take`. --control: `take(1)` reads them."""
import sys
import time

from rig import CONTROL, PREFIX, Trouble, main

MODULE = """
from dataclasses import dataclass
import tagwarden as tw

@dataclass
class Entry:
    key: str
    value: int

@dataclass
class Bill:
    number: int
    items: list[Entry]

class Ledger(tw.Federate):
    charge = tw.Input(int)
    bill = tw.Output(Bill)

    @tw.on(charge, writes=[bill])
    def book(self, number: int) -> None:
        self.bill.set(Bill(number, [Entry("crane", 5)] * (2 if number == 90 else 1)))
"""
FILE = """
module = "ledger.py"
[ingress.gate]
[federate.ledger]
type = "Ledger"
[[connect]]
from = "gate"
to = "ledger.charge"
"""


def scenario(rig):
    sys.path.insert(0, f"{PREFIX}/lib/python3/dist-packages")
    from dataclasses import dataclass

    import tagwarden as tw

    @dataclass
    class Bill:
        number: int
        items: dict[str, int]

    rig.write("ledger.py", MODULE)
    rig.write("fed.toml", FILE)
    rig.create(1)
    got, errors = [], 0
    with tw.Client(cluster="cluster.toml") as client, client.subscribe("ledger.bill", of=Bill) as bills:
        with client.publisher() as publisher:
            publisher.port("gate").publish_many(range(100))
        time.sleep(2)
        while 99 not in got:
            try:
                if not (batch := bills.take(1 if CONTROL else 1000, timeout=10)):
                    raise Trouble("the last bill did not come")
                got += [message.value.number for message in batch]
            except tw.DecodeError:
                errors += 1
    missing = sorted(set(range(100)) - set(got) - {90})
    return bool(missing), f"{errors} DecodeError, for bill 90; {len(missing)} sound bills never came"


main(scenario)
