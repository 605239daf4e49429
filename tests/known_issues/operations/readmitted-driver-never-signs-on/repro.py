"""A driver's port is forced off, and readmitted. Then its node is restarted too. --control only readmits
and restarts."""
import time

from rig import CONTROL, Cluster, build, main, write

FILE = """module = "drv.so"
[ingress.meter]
driver = "Meter"
pin = "a"
[federate.ledger]
type = "Ledger"
complete = true
[[connect]]
from = "meter.out"
to = "ledger.readings"
[subscriber.bills]
from = "ledger.out"
"""


def scenario():
    build("drv.cpp", "drv.so")
    write("fed.toml", FILE)
    c = Cluster()
    c.init()
    c.start()
    time.sleep(1)
    if not CONTROL and c.tw("force-off", "meter", ok=None).returncode:
        return False, "force-off refuses a driver's port"
    time.sleep(1)
    said = c.tw("readmit", "meter").stdout.strip()
    c.stop()
    c.start()
    c.tail("--durable", "bills", seconds=3)
    got = len(c.tail("--durable", "bills", seconds=6))
    why = [line.strip() for line in open("a.log") if "meter" in line][-1:]
    return got == 0, f"readmit said '{said}'; {got} readings in 6 s, after a restart of all nodes; {why}"


main(scenario)
