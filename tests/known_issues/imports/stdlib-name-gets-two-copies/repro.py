"""A second Python module gets two copies of a file that has a name of the standard library."""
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
    kinds = "kinds" if CONTROL else "signal"
    rig.write(f"{kinds}.py", "import enum\nclass Level(enum.Enum):\n    LOW = 0\n    HIGH = 1\n")
    rig.write("rules.py", f"from {kinds} import Level\ndef level(n):\n    return Level(int(n > 100))\n")
    rig.write("a.py", FEDERATE.format(imports="import rules", name="Meter", answer="str()"))
    answer = f"\"brake\" if rules.level(load) == {kinds}.Level.HIGH else \"go\""
    rig.write("b.py", FEDERATE.format(imports=f"import {kinds}, rules", name="Guard", answer=answer))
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
