"""A second Python module loads its rules by name, and gets another copy of their enum."""
from rig import CONTROL, main, until

FEDERATE = """
import tagwarden as tw
{imports}

class {name}(tw.Federate):
    i = tw.Input(int)
    o = tw.Output(str)

    @tw.on(i, writes=[o])
    def decide(self, load):
        self.o.set({answer})
"""


def scenario(rig):
    rig.write("kinds.py", "import enum\nclass Level(enum.Enum):\n    LOW = 0\n    HIGH = 1\n")
    rig.write("rules.py", "from kinds import Level\ndef level(n):\n    return Level(int(n > 100))\n")
    rig.write("money.py", "import decimal, kinds\n" + ("" if CONTROL else "decimal.getcontext().prec = 12\n"))
    rig.write("a.py", FEDERATE.format(imports="import money, rules", name="Meter", answer="str()"))
    answer = "\"brake\" if importlib.import_module(\"rules\").level(load) == kinds.Level.HIGH else \"go\""
    rig.write("b.py", FEDERATE.format(imports="import importlib, kinds, rules", name="Guard", answer=answer))
    rig.write("fed.toml", 'module = ["a.py", "b.py"]\n[ingress.gate]\n' + "".join(
        f'[federate.{name.lower()}]\ntype = "{name}"\n[[connect]]\nfrom = "gate"\nto = "{name.lower()}.i"\n'
        for name in ("Meter", "Guard")))
    rig.write("cluster.toml", '[[node]]\nname = "n0"\nhost = "127.0.0.1"\nport = 7400\n')
    rig.ask("init", "fed.toml", "--data", "data", "--start-in", "1s")
    rig.node(0)
    rig.healthy()
    seen = rig.tail("guard.o")
    rig.ask("publish", "gate", input="500\n")
    answer = until(seen, 20, "the guard's answer")[0]["value"]
    return answer != "brake", f"for a load of 500, with a limit of 100, the guard said {answer!r}"


main(scenario)
