"""A shared file sets DefaultContext, as the manual of decimal advises, and the second module that imports
it is refused. With --control the second sets the same by itself."""
from rig import CONTROL, Trouble, main, until

FEDERATE = """
import decimal
import tagwarden as tw
{imports}

class {name}(tw.Federate):
    i = tw.Input(int)
    o = tw.Output(str)

    @tw.on(i, writes=[o])
    def divide(self, amount):
        self.o.set(str(decimal.Decimal(amount) / 3))
"""
MONEY = """
import decimal
decimal.DefaultContext.prec = 12
decimal.setcontext(decimal.DefaultContext)
"""
ROUTES = """
[federate.{0}]
type = "{1}"
[subscriber.of_{0}]
from = "{0}.o"
[[connect]]
from = "gate"
to = "{0}.i"
"""


def scenario(rig):
    rig.write("money.py", MONEY)
    first = "import money"
    second = "decimal.getcontext().prec = 12" if CONTROL else "import money"
    rig.write("a.py", FEDERATE.format(imports=first, name="Meter"))
    rig.write("b.py", FEDERATE.format(imports=second, name="Bill"))
    routes = ROUTES.format("meter", "Meter") + ROUTES.format("bill", "Bill")
    rig.write("fed.toml", 'module = ["a.py", "b.py"]\n[ingress.gate]\n' + routes)
    try:
        rig.create(1)
    except Trouble as error:
        if "from what it finds" not in str(error):
            raise
        return True, "refused: " + str(error).strip().splitlines()[-1]
    seen = [rig.tail("--durable", name) for name in ("of_meter", "of_bill")]
    rig.ask("publish", "gate", input="500\n")
    got = [until(each, 20, "an answer")[0]["value"] for each in seen]
    alone = ["166.666666667"] * 2
    return got != alone, f"500 / 3 gave {got}, and each module alone gives {alone}"


main(scenario)
