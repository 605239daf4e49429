"""A file reaches `ulimit -f` in a delivery, then in a fail-safe. --control: SIGXFSZ comes from outside."""
import os
import resource
import signal
import subprocess

from rig import CONTROL, PREFIX, main, until

HERE = os.path.dirname(os.path.abspath(__file__))
FILE = """
module = "module.so"
[ingress.lidar]
driver = "Scanner"
pin = "n0"
[federate.drive]
type = "Drive"
pin = "n0"
deadline = "2s"
command_period = "20ms"
[[connect]]
from = "lidar"
to = "drive.go"
"""


def valve():
    with open("valve") as file:
        return file.read().split()


def is_left_running(rig, full_file):
    node = rig.nodes[0]
    until(lambda: valve()[-10:] == ["go"] * 10, 30, "fresh commands")
    before = len(valve())
    limit = 1 << 30
    resource.prlimit(node.pid, resource.RLIMIT_CORE, (0, 0))
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (limit, limit))
    if CONTROL:
        node.send_signal(signal.SIGXFSZ)
    else:
        os.truncate(full_file, limit)
        if full_file == "lapses":
            rig.write("mute", "")
    node.wait(20)
    left = "safe" not in valve()[before:]
    for name in ["valve", full_file]:
        rig.write(name, "")
    rig.node(0)
    return left


def scenario(rig):
    subprocess.run(["c++", "-std=c++20", "-O1", "-shared", "-fPIC", f"-I{PREFIX}/include",
                    f"{HERE}/module.cpp", "-o", "module.so"], check=True)
    rig.write("fed.toml", FILE)
    for name in ["valve", "lapses"]:
        rig.write(name, "")
    rig.create(1, healthy=False)
    left = [name for name in ["trace", "lapses"] if is_left_running(rig, name)]
    return bool(left), f"the valve was left open when these files were full: {left}"


main(scenario)
