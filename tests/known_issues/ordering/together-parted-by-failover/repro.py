# Two sinks are `together`, and only one has a deadline. Their node crashes.
# --control: both have a deadline.
import time

from rig import CONTROL, main

FILE = f"""
module = "module.so"
[federate.clock]
type = "Clock"
[federate.drive]
type = "Where"
params.file = "drive.txt"
deadline = "40ms"
[federate.lamp]
type = "Where"
params.file = "lamp.txt"
deadline = "{"40ms" if CONTROL else "forever"}"
[[together]]
federates = ["clock", "drive", "lamp"]
[[connect]]
from = "clock.out"
to = "drive.in"
[[connect]]
from = "clock.out"
to = "lamp.in"
"""


def test(rig):
    rig.write("federation.toml", FILE)
    rig.init(3)
    for node in range(3):
        rig.start(node)
    nodes = {child.pid: node for node, child in rig.nodes.items()}

    def where():
        return [nodes[rig.rows(name)[-1][1]] for name in ("drive.txt", "lamp.txt")]

    rig.wait_for("both sinks on one node", lambda: len(rig.rows("lamp.txt")) >= 30 and len(set(where())) == 1)
    home = where()[0]
    rig.end(home)
    rig.wait_for("the failover", lambda: home not in where())
    time.sleep(15)
    drive, lamp = where()
    return drive != lamp, f"15 s after n{home} died, drive runs on n{drive} and lamp on n{lamp}"


main(test)
