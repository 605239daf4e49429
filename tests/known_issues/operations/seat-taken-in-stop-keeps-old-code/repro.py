"""A seat is taken during a stop (--control: after it), and the next start brings new code."""
import time

from rig import CONTROL, HERE, Broken, Cluster, main, spawn, until, write

FILE = """module = "shifts.py"
ingress.move.count = 2
ingress.silent.tags = "client"
ingress.gate = {}
federate.shift = { type = "Shift", count = 2, params.price = 5 }
federate.ledger = { type = "Ledger", complete = true }
federate.other = { type = "Ledger", complete = true }
pool.yard.federates = ["move", "shift"]
subscriber.bills.from = "shift.charge"
subscriber.signs.from = "move.presence"
connect = [{ from = "move.out", to = "shift.move" }, { from = "shift.charge", to = "ledger.charges" },
           { from = "silent.out", to = "other.charges" }, { from = "gate.out", to = "other.charges" }]
"""
SEAT = ["--pool", "yard", "--holder", "AGV-1"]


def scenario():
    source = open(HERE + "/shifts.py").read()
    write("shifts.py", source)
    write("fed.toml", FILE)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    time.sleep(2)
    cluster.publish([{"port": "gate", "value": 1}])  # It waits for the silent vehicle, and so does the stop.
    stop = spawn(["stop", "--timeout=3s", "--cluster", "cluster.toml"], "stop.log")
    if not CONTROL:
        until("the stop", lambda: " stops at " in cluster.tw("status", ok=None).stdout)
        time.sleep(0.6)
        cluster.publish([], *SEAT)
    if stop.wait() != 0:
        raise Broken(open("stop.log").read())
    write("shifts.py", source.replace("self.State(self.params.price)", "self.State(self.params.price + 2)"))
    cluster.start()
    cluster.publish([{"port": "move", "value": 1}], *SEAT)
    stopped = float(open("a.log").read().split("has stopped at ")[1].split("s")[0])
    signed_on = cluster.tail("--durable", "signs")[0]["tag"]["time_ns"] / 1e9
    if signed_on <= stopped:
        raise Broken("the sign-on came before the stop")
    [bill] = until("the bill", lambda: cluster.tail("--durable", "bills"))
    return bill["value"] != 7, (
        f"the code that runs after the stop at {stopped:.2f} s starts with the price 7; "
        f"the tenure that began at {signed_on:.2f} s has the price {bill['value']}"
    )


main(scenario)
