"""A meter's move waits for a silent vehicle, and keeps code 1 through an `apply` of code 2. Code 3 comes with
a new price, and its first stage is ended after a power cut (--control: with no power cut)."""
import os
import time

from port import SOURCE, bills, park
from rig import CONTROL, Cluster, main, spawn, until, write

FILE = """module = "ledger.py"
ingress.gate = {}
ingress.vehicle.tags = "client"
federate.meter = { type = "Ledger", params.price = %d }
federate.guard = { type = "Guard", count = 2 }
subscriber.bills.from = "meter.charge"
connect = [{ from = "gate.out", to = "meter.moves" }, { from = "vehicle.out", to = "meter.moves" }]
"""


def lay(folder, version, price):
    source = SOURCE.replace("self.params.price", f"{100 * version} + self.params.price")
    if version == 3:
        source = source.replace("self.out.set(self.params.margin)", 'open("tried", "w").close()')
    os.makedirs(folder, exist_ok=True)
    write(folder + "/ledger.py", source)
    write(folder + "/fed.toml", FILE % price)
    return folder + "/fed.toml"


def scenario():
    lay(".", 1, 5)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    cluster.publish([{"port": "gate", "value": 1}])
    cluster.tw("apply", lay("new", 2, 5))
    cluster.publish([{"port": "gate", "value": 2}])
    apply = spawn(["apply", lay("new", 3, 7), "--trial", "20s", "--cluster", "cluster.toml"], "apply.log")
    until("the first stage", lambda: os.path.exists("tried"))
    time.sleep(1)
    apply.kill()
    if not CONTROL:
        cluster.kill()
        cluster.start()
    cluster.tw("apply", lay("new", 2, 5))
    park(cluster)
    charges = bills(cluster)
    return charges != [105, 205], f"after going back the backlog is billed {charges}; [105, 205] is right"


main(scenario)
