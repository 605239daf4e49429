"""Ends that mean the same by each number are refused. --control: the reader has the bare names."""
from rig import CONTROL, Trouble, main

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
CASES = {
    "two prefixes": ("ROUTE_CLEAR ROUTE_SHUT", "PATH_CLEAR PATH_SHUT", "CLEAR SHUT"),
    "k and a prefix": ("kClear kShut", "PATH_CLEAR PATH_SHUT", "CLEAR SHUT"),
    "a prefix on some names": ("PATH_CLEAR PATH_SHUT OTHER", "CLEAR SHUT OTHER", "CLEAR SHUT"),
    "an alias first": ({"first": 0, "clear": 0, "blocked": 1}, "CLEAR BLOCKED", "FIRST BLOCKED"),
}


def is_refused(rig, sent, read, bare):
    rig.write("quay.py", MODULE % (sent, bare if CONTROL else read))
    checked = rig.tw("check", "fed.toml", check=False)
    if checked.returncode and "Give both the same" not in checked.stderr:
        raise Trouble(checked.stderr)
    return checked.returncode != 0


def scenario(rig):
    rig.write("fed.toml", FILE)
    refused = [name for name, case in CASES.items() if is_refused(rig, *case)]
    return bool(refused), f"check refused {len(refused)} of {len(CASES)}: {', '.join(refused)}"


main(scenario)
