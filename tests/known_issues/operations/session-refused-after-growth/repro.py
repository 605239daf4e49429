"""`publish --session` is run again with one more line, after its port has gained a field (--control: it has
not)."""
from rig import CONTROL, Cluster, main, write

FILE = """module = "books.py"
ingress.gate = {}
federate.ledger.type = "Ledger"
connect = [{ from = "gate.out", to = "ledger.moves" }]
"""
BOOKS = """from dataclasses import dataclass
import tagwarden as tw

@dataclass
class Move:
    container: int
    {more}

class Ledger(tw.Federate):
    moves = tw.Input(Move)

    @tw.on(moves)
    def book(self, move: Move) -> None:
        pass
"""
LINES = [{"container": number} for number in range(3)]


def scenario():
    write("fed.toml", FILE)
    write("books.py", BOOKS.format(more=""))
    cluster = Cluster()
    cluster.init()
    cluster.start()
    cluster.publish(LINES[:2], "gate", "--session", "monday")
    if not CONTROL:
        write("books.py", BOOKS.format(more="weight_kg: int | None = None"))
        cluster.tw("apply", "fed.toml", "--trial=0s")
    again = cluster.publish(LINES, "gate", "--session", "monday", ok=None)
    return "differ" in again.stderr, f"the second run exits with {again.returncode}: {again.stderr.strip()}"


main(scenario)
