"""A node ends in each of the ways that it cannot see coming. --control: an ordinary thread crashes."""
import os
import subprocess

from rig import CONTROL, PREFIX, main, until

HERE = os.path.dirname(os.path.abspath(__file__))
WAYS = ["killed", "reset-signal", "bare-mask", "aio-overflow", "many-timers", "late-handler", "bare-exit",
        "pthread-kill"]
FILE = """
module = "module.so"
[ingress.lidar]
driver = "Scanner"
pin = "n0"
[federate.drive]
type = "Drive"
pin = "n0"
deadline = "400ms"
command_period = "20ms"
[[connect]]
from = "lidar"
to = "drive.go"
"""


def valve():
    with open("valve") as file:
        return file.read().split()


def is_left_running(rig, way):
    node = rig.nodes[0]
    until(lambda: valve()[-10:] == ["go"] * 10, 30, "fresh commands")
    before = len(valve())
    rig.write(way, "")
    if way == "killed":
        node.kill()
    else:
        rig.write("end", "")
    until(lambda: node.poll() is not None or "safe" in valve()[before:], 20, "the end")
    node.kill()
    node.wait()
    os.remove(way)
    left = "safe" not in valve()[before:]
    rig.write("valve", "")
    rig.node(0)
    return left


def scenario(rig):
    subprocess.run(["c++", "-std=c++20", "-O1", "-shared", "-fPIC", f"-I{PREFIX}/include",
                    f"{HERE}/module.cpp", "-o", "module.so"], check=True)
    rig.write("fed.toml", FILE)
    rig.write("valve", "")
    rig.create(1, healthy=False)
    ways = ["crash"] if CONTROL else WAYS
    left = [way for way in ways if is_left_running(rig, way)]
    return bool(left), f"no fail-safe in {len(left)} of {len(ways)}: {', '.join(left)}"


main(scenario)
