"""A release mends a ledger and moves its tax on. An earlier move then hits the bug (--control: not)."""
import time

from port import bills, park
from rig import CONTROL, Cluster, main, until, write

CODE = """from dataclasses import dataclass
import tagwarden as tw
class Ledger(tw.Federate):
    move = tw.Input(int)
    charge = tw.Output(int)
    @tw.on(move, writes=[charge])
    def book(self, move: int) -> None:
        self.charge.set(%s)
class Invoice(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        tax: int = 0
    params: Params
    charge = tw.Input(int)
    bill = tw.Output(int)
    @tw.on(charge, writes=[bill])
    def book(self, charge: int) -> None:
        self.bill.set(charge + self.params.tax)
"""
FED = """module = "books.py"
ingress.vehicle.tags = "client"
federate.ledger = { type = "Ledger", complete = true }
federate.invoice = { type = "Invoice", params.tax = %d }
connect = [{ from = "vehicle.out", to = "ledger.move" }, { from = "ledger.charge", to = "invoice.charge" }]
subscriber.bills.from = "invoice.bill"
"""


def scenario():
    write("books.py", CODE % "120 * move // move")
    write("fed.toml", FED % 0)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    write("books.py", CODE % "100")
    write("fed.toml", FED % 20)
    if cluster.tw("apply", "fed.toml", "--trial=0s", ok=(0, 2)).returncode:
        return False, "the apply is refused"
    time.sleep(2)
    cluster.publish([{"port": "vehicle", "value": int(CONTROL), "tag": "1ms"}])
    if not CONTROL:
        until("the quarantine", lambda: "QUARANTINE" in cluster.tw("status", ok=None).stdout.upper())
        cluster.tw("release", "ledger")
    park(cluster)
    [billed] = until("the bill", lambda: bills(cluster))
    return billed != 120, f"the move is billed {billed}; both releases bill 120"


main(scenario)
