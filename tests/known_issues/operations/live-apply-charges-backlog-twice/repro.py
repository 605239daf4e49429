"""A live apply moves a tax of 20 % from the ledger to a stage that is not complete (--control: it is)."""
from rig import CONTROL, Cluster, main, write

CODE = """from dataclasses import dataclass
import tagwarden as tw
class Ledger(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        price: int = 0
    params: Params
    move = tw.Input(int)
    charge = tw.Output(int)
    @tw.on(move, writes=[charge])
    def book(self, move: int) -> None:
        self.charge.set(move * self.params.price)
class Invoice(tw.Federate):
    @dataclass(frozen=True)
    class Params:
        fee: int = 0
        tax: int = 0
    params: Params
    charge = tw.Input(int)
    bill = tw.Output(int)
    @tw.on(charge, writes=[bill])
    def book(self, charge: int) -> None:
        self.bill.set(charge * (100 + self.params.tax) // 100)
"""
FED = """module = "books.py"
ingress.vehicle.tags = "client"
federate.ledger = { type = "Ledger", complete = true, params.price = %d }
federate.invoice = { type = "Invoice", complete = %s, params.tax = %d }
connect = [{ from = "vehicle.out", to = "ledger.move" }, { from = "ledger.charge", to = "invoice.charge" }]
"""


def scenario():
    complete = "true" if CONTROL else "false"
    write("books.py", CODE)
    write("fed.toml", FED % (120, complete, 0))
    cluster = Cluster()
    cluster.init()
    cluster.start()
    write("next.toml", FED % (100, complete, 20))
    cluster.tw("apply", "next.toml", timeout=120)
    cluster.await_copies()
    cluster.publish([{"port": "vehicle", "value": 1, "tag": "1ms"}, {"port": "vehicle", "sign": "parked"}])
    [bill] = [m["value"] for m in cluster.tail("invoice.bill", seconds=3)]
    return bill != 120, f"the late move is billed {bill}; both releases bill 120"


main(scenario)
