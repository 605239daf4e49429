"""A complete ledger that reads a gate and a vehicle, and four guards."""
import os

from rig import Cluster, HERE, write

FILE = """module = "ledger.py"
[ingress.gate]
[ingress.vehicle]
tags = "client"
[federate.ledger]
type = "Ledger"
complete = true
params.price = %d
[federate.guard]
type = "Guard"
count = 4
[[connect]]
from = "gate.out"
to = "ledger.moves"
[[connect]]
from = "vehicle.out"
to = "ledger.moves"
[subscriber.bills]
from = "ledger.charge"
"""
SOURCE = open(os.path.join(HERE, "ledger.py")).read()


def up(source=SOURCE, names="abc"):
    write("ledger.py", source)
    write("fed.toml", FILE % 5)
    os.mkdir("new")
    cluster = Cluster(names)
    cluster.init()
    cluster.start()
    return cluster


def release(source, price=5, extra=""):
    write("new/ledger.py", source)
    write("new/fed.toml", FILE % price + extra)
    return "new/fed.toml"


def park(cluster):
    cluster.publish([{"port": "vehicle", "sign": "parked"}])


def bills(cluster):
    return [m["value"] for m in cluster.tail("--durable", "bills", seconds=3)]
