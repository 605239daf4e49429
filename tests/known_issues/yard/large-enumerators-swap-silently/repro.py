"""Wire a C++ enum to a Python one that has the same two names with their numbers swapped."""
import subprocess

from rig import CONTROL, TW, main, write

DAY, NIGHT = (100, 200) if CONTROL else (1000, 2000)
MODULE = f"""
import enum
from dataclasses import dataclass
import tagwarden as tw

class Tariff(enum.IntEnum):
    FREE = 0
    DAY = {NIGHT}
    NIGHT = {DAY}

@dataclass
class Charge:
    tariff: Tariff

class Ledger(tw.Federate):
    charge = tw.Input(Charge)
    billed = tw.Output(str)

    @tw.on(charge, writes=[billed])
    def bill(self, charge: Charge) -> None:
        self.billed.set(charge.tariff.name)
"""
FEDERATION = """module = ["meter.so", "office.py"]
federate.meter.type = "Meter"
federate.ledger.type = "Ledger"
connect = [{ from = "meter.charge", to = "ledger.charge" }]
"""


def test(rig):
    rig.module("meter.cpp", "meter.so", f"-DDAY={DAY}", f"-DNIGHT={NIGHT}")
    write("federation.toml", FEDERATION), write("office.py", MODULE)
    check = subprocess.run([TW, "check", "federation.toml"], capture_output=True, text=True)
    if check.returncode != 0:
        assert "tariff" in (check.stdout + check.stderr).lower()
        return False, "check refuses: " + " ".join((check.stdout + check.stderr).split())[:250]
    rig.deploy(FEDERATION, {"office.py": MODULE}, also=["meter.so"])
    billed = rig.saved("ledger.billed")[0].value
    return billed != "DAY", f"check exits 0; C++ sent Tariff::day, and Python billed {billed}"


main(test)
