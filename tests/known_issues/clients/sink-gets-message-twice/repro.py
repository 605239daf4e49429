"""A sink books one charge, and its node is restarted cleanly. Is the charge booked again? With --control
there is no restart."""
import os
import time

from rig import CONTROL, HERE, main

FEDERATION = f"""
module = "{HERE}/till.py"
ingress.gate = {{}}
federate.till.type = "Till"
connect = [{{ from = "gate", to = "till" }}]
"""


def charge(rig, amount):
    before = len(set(booked()))
    rig.run("publish", "gate", lines=[amount]).check_returncode()
    for _ in range(300):
        if len(set(booked())) > before:
            return
        time.sleep(0.1)
    raise RuntimeError("the sink did not get the charge")


def booked():
    return open("booked").read().split() if os.path.exists("booked") else []


def test(rig):
    rig.create(FEDERATION, nodes=1)
    rig.start_all()
    for amount in range(3):
        charge(rig, amount)
        if not CONTROL:
            rig.nodes[0].terminate(), rig.nodes[0].wait(20)
            rig.start_all()
    charge(rig, 3)
    return len(booked()) > 4, f"4 charges were booked {len(booked())} times"


main(test)
