"""A `complete` federate lacks its ticks from a backup to the restore. With --control it is an outage."""
import time

from port import SOURCE
from rig import CONTROL, Cluster, main, restore, write

FILE = """module = "ledger.py"
federate.rent = { type = "Guard", complete = true }
subscriber.bills.from = "rent.out"
"""
PERIOD_NS = 100_000_000


def scenario():
    write("ledger.py", SOURCE)
    write("fed.toml", FILE)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    cluster.tw("backup", "daily")
    cluster.kill()
    time.sleep(2)
    cluster.start() if CONTROL else restore(cluster, "daily")
    ticks = [bill["tag"]["time_ns"] for bill in cluster.tail("--durable", "bills", seconds=3)]
    missing = ticks[-1] // PERIOD_NS + 1 - len(ticks)
    return missing > 0, f"{len(ticks)} ticks are billed, and {missing} are missing"


main(scenario)
