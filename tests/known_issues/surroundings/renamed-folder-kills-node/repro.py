"""Renaming the folder in which a node with a relative --data was started now kills the node."""
import os
import time

from rig import CONTROL, HERE, main

FEDERATION = f"""
module = "{HERE}/echo.py"
ingress.gate = {{}}
federate.echo = {{ type = "Echo" }}
connect = [{{ from = "gate.out", to = "echo.given" }}]
"""


def test(rig):
    rig.create(FEDERATION)
    rig.start_all()
    if not CONTROL:
        os.rename(rig.dir, rig.dir + "-moved")
        rig.dir += "-moved"
    end = time.time() + 75
    while time.time() < end and sum(node.poll() is not None for node in rig.nodes.values()) < 2:
        time.sleep(0.5)
    codes = [node.poll() for node in rig.nodes.values()]
    saved = rig.run("publish", "gate", "--timeout", "3s", lines=[{"amount": 1}]).returncode
    errors = [line for n in range(3) for line in open(f"n{n}.log").read().splitlines() if "error" in line]
    return any(codes), f"the nodes exited with {codes}, and publish with {saved}: {errors[:1]}"


main(test)
