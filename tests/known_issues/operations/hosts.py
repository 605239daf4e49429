"""A complete ledger whose price is in its code, and the renewal of all three hosts."""
import shutil
import sys
import time

from rig import Cluster, HERE, write

FILE = """module = "tariff.py"
retention.replay_window = "2s"
[ingress.gate]
[ingress.vehicle]
tags = "client"
[federate.ledger]
type = "Ledger"
complete = true
[[connect]]
from = "gate.out"
to = "ledger.moves"
[[connect]]
from = "vehicle.out"
to = "ledger.moves"
[subscriber.bills]
from = "ledger.charge"
"""
PARK = [{"port": "vehicle", "sign": "parked"}]
PINNED = "--pinned" in sys.argv  # Then only its one disk is replaced.
DISKS = PINNED or "--disks" in sys.argv
if PINNED:
    FILE = FILE.replace("complete = true", 'complete = true\npin = "a"')


def price(value):
    write("tariff.py", open(HERE + "/tariff.py").read().replace("PRICE = 0", f"PRICE = {value}"))


def up():
    price(5)
    write("fed.toml", FILE)
    c = Cluster()
    c.init()
    c.start()
    return c


def is_safe(c):
    end = time.time() + 20
    while c.tw("status", "--copies", ok=None).returncode:
        if time.time() > end:
            return False
        time.sleep(0.3)
    return True


def renew(c):
    """One at a time, each only once `status --copies` exits with 0. Returns False if a tool said no."""
    for old, names in zip("a" if PINNED else "abc", ("bcd", "cde", "def")):
        if not is_safe(c):
            return False
        if DISKS:
            c.kill(old)
            shutil.rmtree("data/" + old)
            c.tw("init", "--data", "data", "--name", old, "--replace", c.ticket)
            c.start(old)
            continue
        c.shape(names)
        c.start(names[-1], wait=False)
        if c.tw("apply", "fed.toml", "--timeout", "40s", ok=None).returncode:
            return False
        c.nodes.pop(old).wait(40)
        shutil.rmtree("data/" + old)
    return True
