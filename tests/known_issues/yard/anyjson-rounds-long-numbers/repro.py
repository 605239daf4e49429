"""Publish two different pallet numbers of 20 digits in an AnyJson field."""

from rig import CONTROL, main

MODULE = """
from dataclasses import dataclass
import tagwarden as tw

@dataclass
class Scan:
    label: tw.AnyJson

class Gate(tw.Federate):
    scan = tw.Input(Scan)
    seen = tw.Output(str)

    @tw.on(scan, writes=[seen])
    def read(self, scan: Scan) -> None:
        self.seen.set(scan.label)
"""
FEDERATION = """module = "office.py"
ingress.scans = {}
federate.gate.type = "Gate"
connect = [{ from = "scans.out", to = "gate.scan" }]
"""


def test(rig):
    rig.deploy(FEDERATION, {"office.py": MODULE})
    first = 8944500102198304826 if CONTROL else 89445001021983048261
    sent = [first, first + 1]
    if rig.run("publish", "scans", lines=[{"label": label} for label in sent]).returncode == 1:
        return False, "publish refuses the number"
    seen = [message.value for message in rig.saved("gate.seen")]
    return seen != [str(label) for label in sent], f"{sent} were confirmed, and the federate saw {seen}"


main(test)
