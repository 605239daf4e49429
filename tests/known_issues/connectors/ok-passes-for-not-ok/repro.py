"""One end's `ok` has the number of the other's `NOT_OK`. --control: of its `BAD`."""
from rig import CONTROL, Trouble, main, until

MODULE = """
import enum
import tagwarden as tw

Sent = enum.Enum("Brakes", %r, start=0)
Read = enum.Enum("Brakes", %r, start=0)

class Probe(tw.Federate):
    ask = tw.Input(str)
    brakes = tw.Output(Sent)

    @tw.on(ask, writes=[brakes])
    def report(self, name):
        self.brakes.set(Sent[name])

class Guard(tw.Federate):
    brakes = tw.Input(Read)
    read = tw.Output(str)

    @tw.on(brakes, writes=[read])
    def tell(self, brakes):
        self.read.set(brakes.name)
"""
FILE = """
module = "quay.py"
ingress.gate = {}
federate.probe.type = "Probe"
federate.guard.type = "Guard"
subscriber.books.from = "guard.read"
connect = [{ from = "gate", to = "probe.ask" }, { from = "probe.brakes", to = "guard.brakes" }]
"""


def scenario(rig):
    rig.write("quay.py", MODULE % ("unknown ok", "UNKNOWN BAD" if CONTROL else "UNKNOWN NOT_OK"))
    rig.write("fed.toml", FILE)
    checked = rig.tw("check", "fed.toml", check=False)
    if checked.returncode:
        if "value 1" not in checked.stderr:
            raise Trouble(checked.stderr)
        return False, f"refused: {checked.stderr.strip()}"
    rig.create(1)
    books = rig.tail("--durable", "books")
    rig.ask("publish", "gate", input='"ok"')
    read = until(books, 20, "the guard")[0]["value"]
    return read == "NOT_OK", f"the probe sent ok, and the guard read {read}"


main(scenario)
