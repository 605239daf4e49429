"""A release moves a tax of 20 % from the ledger's code to a sink's (--control: once billing is done)."""
import os

from rig import CONTROL, Cluster, main, until, write

CODE = """import tagwarden as tw
class Ledger(tw.Federate):
    move = tw.Input(int)
    charge = tw.Output(int)
    @tw.on(move, writes=[charge])
    def book(self, move: int) -> None:
        self.charge.set(move * %d)
class Printer(tw.Sink):
    charge = tw.Input(int)
    @tw.on(charge)
    def put(self, charge: tw.Delivery[int]) -> None:
        with open("printed", "a") as file:
            file.write(str(charge.value * (100 + %d) // 100))
"""
FED = """module = "books.py"
ingress.vehicle.tags = "client"
federate.ledger = { type = "Ledger", complete = true }
federate.printer.type = "Printer"
connect = [{ from = "vehicle.out", to = "ledger.move" }, { from = "ledger.charge", to = "printer.charge" }]
"""


def bill(cluster):
    cluster.publish([{"port": "vehicle", "value": 1, "tag": "1ms"}, {"port": "vehicle", "sign": "parked"}])
    return until("the bill", lambda: os.path.exists("printed") and open("printed").read())


def scenario():
    write("books.py", CODE % (120, 0))
    write("fed.toml", FED)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    early = CONTROL and bill(cluster)
    os.mkdir("new")
    write("new/books.py", CODE % (100, 20))
    write("new/fed.toml", FED)
    cluster.tw("apply", "new/fed.toml", "--trial=0s", timeout=120)
    cluster.await_copies()
    printed = early or bill(cluster)
    return printed != "120", f"the move is billed {printed}; both releases bill 120"


main(scenario)
