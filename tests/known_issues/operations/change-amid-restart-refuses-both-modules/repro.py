"""Two ledgers wait for a silent vehicle. A rolling restart has brought new code to one (--control: to both)
when the federation is stopped. Then `change` adds a guard, with either module."""
import time

from port import SOURCE
from rig import CONTROL, Broken, Cluster, main, write

FILE = """module = "ledger.py"
params.price = 5
ingress.gate = {}
ingress.vehicle.tags = "client"
federate.east = { type = "Ledger", complete = true, pin = "a" }
federate.west = { type = "Ledger", complete = true, pin = "b" }
connect = [{ from = "gate.out", to = "east.moves" }, { from = "vehicle.out", to = "east.moves" },
           { from = "gate.out", to = "west.moves" }, { from = "vehicle.out", to = "west.moves" }]
"""
DEARER = SOURCE.replace("self.params.price", "10 * self.params.price")


def scenario():
    write("ledger.py", SOURCE)
    write("fed.toml", FILE)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    cluster.publish([{"port": "gate", "value": 1}])
    write("ledger.py", DEARER)
    for name in "abc" if CONTROL else "a":
        cluster.kill(name)
        cluster.start(name)
    time.sleep(2)
    cluster.publish([{"port": "gate", "value": 2}])
    cluster.stop("--timeout=5s", ok=(0, 2))
    write("fed.toml", FILE + 'federate.guard.type = "Guard"\n')
    for source in DEARER, SOURCE:
        write("ledger.py", source)
        done = cluster.change()
        if done.returncode == 0:
            return False, "change takes one of the two modules"
        if "--apply-to-backlog" not in done.stdout + done.stderr:
            raise Broken(done.stdout + done.stderr)
    return True, "change refuses both modules, unless a backlog is given to other code"


main(scenario)
