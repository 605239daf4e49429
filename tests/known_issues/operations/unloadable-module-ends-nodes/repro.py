"""A data file that a module with a sink read is removed before `apply --stop` (--control: it stays)."""
import os

from port import FILE, SOURCE, up
from priced import SINK
from rig import CONTROL, Broken, main, spawn, until, write

READS = (SOURCE + SINK).replace("self.params.price", "PRICE").replace(
    "import tagwarden as tw",
    "import os\nimport tagwarden as tw\n"
    "PRICE = int(open(os.path.join(os.path.dirname(__file__), 'NAME')).read())",
)


def scenario():
    write("2026.txt", "5")
    cluster = up(READS.replace("NAME", "2026.txt"))
    write("2027.txt", "7")
    write("ledger.py", READS.replace("NAME", "2027.txt"))
    if not CONTROL:
        os.remove("2026.txt")
    write("fed.toml", FILE % 5 + '[subscriber.audit]\nfrom = "ledger.charge"\n')
    apply = spawn(["apply", "fed.toml", "--stop", "--cluster", "cluster.toml"], "apply.log")
    try:
        until("the verdict", lambda: apply.poll() is not None, 40)
    except Broken:
        return cluster.tw("status", ok=None).returncode != 0, "apply got no verdict"
    return False, "apply got its verdict"


main(scenario)
