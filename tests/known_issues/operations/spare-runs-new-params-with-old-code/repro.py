"""One apply brings code and params, and puts a spare in use. --control puts it in use first. With --back
the code does harm."""
import sys

from rig import CONTROL, main, runs
from editions import Port

BACK = "--back" in sys.argv
BANK = """[federate.account]
type = "Rent"
complete = true
params.price = %d
rows = [{ name = "a", spare = false }, { name = "b", spare = %s }]
key = "name"
spare = { column = "spare" }
"""


def scenario():
    c = Port(more=BANK % (5, "true"))
    c.park()
    if CONTROL:
        c.apply(more=BANK % (5, "false"))
    said = c.apply(
        version=2, harmful=BACK, more=BANK % (7, "false"), expect="went back" if BACK else "in force"
    )
    a, b = ([m["value"] for m in c.tail(f"account[{n}].charge")] for n in "ab")
    return (
        bool(set(a + b) - {105, 207}),
        f"the files bill 105 and 207. '{said['result']}': a billed {runs(a)}; the former spare {runs(b)}",
    )


main(scenario)
