"""Two modules import an installed package that sets the rounding. --control: only the second does."""
import os

from rig import CONTROL, main, until

MODULE = """
import decimal
import tagwarden as tw
%s

class %s(tw.Federate):
    truck = tw.Input(int)
    bill = tw.Output(int)

    @tw.on(truck, writes=[bill])
    def weigh(self, tenths: int) -> None:
        self.bill.set(int((decimal.Decimal(tenths) / 10).quantize(1)))
"""

FILE = """
module = ["modules/north.py", "modules/south.py"]
ingress.gate = {}
federate.north.type = "North"
federate.south.type = "South"
connect = [{ from = "gate", to = "north.truck" }, { from = "gate", to = "south.truck" }]
"""


def scenario(rig):
    rig.write("site/money/__init__.py", "import decimal\ndecimal.getcontext().rounding = 'ROUND_HALF_UP'\n")
    os.environ["PYTHONPATH"] = f"{rig.dir}/site"
    rig.write("modules/north.py", MODULE % ("" if CONTROL else "import money", "North"))
    rig.write("modules/south.py", MODULE % ("import money", "South"))
    rig.write("fed.toml", FILE)
    rig.create(1)
    bills = rig.tail("north.bill", "south.bill", "--from-start")
    rig.ask("publish", "gate", input="125\n")
    until(lambda: len(bills()) == 2, 20, "two bills")
    got = {bill["port"]: bill["value"] for bill in bills()}
    return got["south.bill"] != 13, f"12.5, rounded half up, was billed {got}"


main(scenario)
