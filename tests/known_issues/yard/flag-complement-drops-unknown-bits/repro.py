"""A federate clears one fault with `&= ~`, and has no name for another that is set. --control uses `^`."""

from rig import CONTROL, main

MODULE = f"""
import enum
import tagwarden as tw

Fault = enum.Flag("Fault", "HOT WET")

class Cooler(tw.Federate):
    faults = tw.Input(Fault)
    left = tw.Output(Fault)

    @tw.on(faults, writes=[left])
    def cool(self, faults: Fault) -> None:
        {"faults ^= faults & Fault.HOT" if CONTROL else "faults &= ~Fault.HOT"}
        self.left.set(faults)
"""
FEDERATION = """module = "office.py"
ingress.faults = {}
federate.cooler.type = "Cooler"
connect = [{ from = "faults.out", to = "cooler.faults" }]
"""


def test(rig):
    rig.deploy(FEDERATION, {"office.py": MODULE})
    rig.must("publish", "faults", lines=[9])
    left = rig.saved("cooler.left")[0].value
    return left != 8, f"9 without the bit 1 came out as {left}"


main(test)
