"""One bridge feeds two gates, each pinned to a node of its own. One node dies, and its gate goes on sending.

With --control that gate is silent.
"""
import time

import books
from rig import CONTROL, confirmed, main, until

FILE = """
module = "ledger.py"
ingress.gate = { count = 2, pin = { step = 1 } }
federate.ledger = { type = "Ledger", count = 2, pin = { step = 1 } }
connect = [{ from = "gate", to = "ledger" }]
"""


def scenario(rig):
    rig.write("ledger.py", books.MODULE)
    rig.write("fed.toml", FILE)
    rig.create(3)
    booked = rig.tail("ledger[0].booked", "--from-start")
    rig.broker("")
    rig.bridge('[[in]]\ntopic = "gates/{}"\nport = "gate"\n')
    device = rig.device()
    confirmed(device, "gates/0", ["0"])
    until(booked, 20, "the first booking")
    rig.nodes[1].kill()
    rig.nodes[1].wait()
    if not CONTROL:
        confirmed(device, "gates/1", ["1"])
    time.sleep(1)
    confirmed(device, "gates/0", map(str, range(1, 10)))
    until(lambda: len(booked()) == 10, 10)
    return len(booked()) < 10, f"the sound node has booked {len(booked())} of 10"


main(scenario, in_memory=True)
