"""After `change` adds a delayed connection, a `complete` federate acts on half a picture after the stop."""
import time

from rig import CONTROL, Broken, Cluster, build, main, write

FILE = '''module = "books.so"
federate.meter = { type = "Meter", count = 3 }
federate.biller = { type = "Biller", complete = true }
connect = [{ from = "meter[0..%d]", to = "biller", after = "%s" }]
'''
DELAY = "0s" if CONTROL else "1s"


def scenario():
    build("books.cpp", "books.so")
    write("fed.toml", FILE % (1, DELAY))
    cluster = Cluster()
    cluster.init()
    cluster.start()
    time.sleep(3)
    stop = cluster.stop()["tag"]["time_ns"]
    write("fed.toml", FILE % (2, DELAY))
    if cluster.tw("change", "fed.toml", "--data", "data", ok=(0, 2)).returncode:
        return False, "the change was refused"
    cluster.start()
    bills = [bill["value"] for bill in cluster.tail("biller.bill", seconds=4)
             if bill["tag"]["time_ns"] > stop]
    if len(bills) < 15:
        raise Broken("too few bills came")
    half = [bill for bill in bills if bill["present"] != 3]
    return bool(half), f"{len(half)} of {len(bills)} bills for tags after the stop lack a meter: {half[:1]}"


main(scenario)
