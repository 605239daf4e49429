"""A top level cannot run twice, and its tariff is edited while a move waits (--control: it can)."""
from port import SOURCE, bills, park, up
from priced import READS
from rig import CONTROL, main, until, write

ONCE = "import multiprocessing\nmultiprocessing.set_start_method('spawn')\n"


def scenario():
    write("price.txt", "5")
    cluster = up(READS + ONCE * (not CONTROL) + SOURCE.replace("self.params.price", "PRICE"))
    cluster.publish([{"port": "gate", "value": 1}])
    write("price.txt", "7")
    for name in cluster.names:
        cluster.kill(name)
        cluster.start(name)
    park(cluster)
    got = until("a bill or a refusal",
                lambda: bills(cluster) or "LACKS THE CODE" in cluster.tw("status", ok=None).stdout)
    return got is True, "billing stands, and lacks the code" if got is True else f"the bills are {got}"


main(scenario)
