"""Node c is replaced by d, which is not up yet. The second apply also has a new price; in the control it
has not."""
import json
import os
import shutil

from rig import Broken, CONTROL, Cluster, HERE, main, write

FILE = """module = "books.py"
[ingress.gate]
[federate.ledger]
type = "Ledger"
params.price = %d
[[connect]]
from = "gate.out"
to = "ledger.moves"
"""


def scenario():
    shutil.copy(os.path.join(HERE, "books.py"), ".")
    write("fed.toml", FILE % 1)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    cluster.shape("abd")

    def apply():
        return cluster.tw("apply", "fed.toml", "--json", "--timeout", "3s", ok=(0, 2))

    if json.loads((first := apply()).stdout)["result"] != "decided":
        raise Broken("the first apply said " + first.stdout)
    write("fed.toml", FILE % (1 if CONTROL else 2))
    second = apply()
    said = json.loads(second.stdout)
    left = sum(copy["node"] == "c" for shard in cluster.status()["shards"] for copy in shard["copies"])
    return (
        second.returncode == 0 and left > 0 and "move" not in second.stderr,
        (
            f"the second apply exits {second.returncode} with {said['result']!r} and shards_behind"
            f" {said['shards_behind']}; the retired node still holds {left} copies"
        ),
    )


main(scenario)
