"""One end calls two bits of a Flag `WORN`, and the other `SOUND`. --control: they are one bit."""
from rig import CONTROL, Trouble, main, until

MODULE = """
import enum
import tagwarden as tw

Sent = enum.Flag("Brakes", {"FRONT": 1, "REAR": 2, %r: %d})
Read = enum.Flag("Brakes", {"FRONT": 1, "REAR": 2, %r: %d})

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
    number = 4 if CONTROL else 3
    rig.write("quay.py", MODULE % ("WORN", number, "SOUND", number))
    rig.write("fed.toml", FILE)
    checked = rig.tw("check", "fed.toml", check=False)
    if checked.returncode:
        if f"value {number}" not in checked.stderr:
            raise Trouble(checked.stderr)
        return False, f"refused: {checked.stderr.strip()}"
    rig.create(1)
    books = rig.tail("--durable", "books")
    rig.ask("publish", "gate", input='"WORN"')
    read = until(books, 20, "the guard")[0]["value"]
    return read == "SOUND", f"the probe sent WORN, and the guard read {read}"


main(scenario)
