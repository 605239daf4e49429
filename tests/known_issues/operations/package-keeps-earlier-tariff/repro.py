"""A module hands its tariff to a package, and it is edited while a move waits (--control: it keeps it)."""
from port import SOURCE, bills, park, up
from priced import READS
from rig import CONTROL, main, until, write

TOP = READS + "import os\nos.environ['PRICE'] = str(PRICE)\n"
MOVE = [{"port": "gate", "value": 1}]


def scenario():
    write("price.txt", "5")
    cluster = up(TOP + SOURCE.replace("self.params.price", "PRICE" if CONTROL else "int(os.getenv('PRICE'))"))
    cluster.publish(MOVE)
    write("price.txt", "7")
    for name in cluster.names:
        cluster.kill(name)
        cluster.start(name)
    cluster.publish(MOVE)
    park(cluster)
    billed = until("the bills", lambda: bills(cluster))
    return billed[1:] == [5], f"a move at the price 5 and one at 7 are billed {billed}"


main(scenario)
