"""A sink's own trace file reaches `ulimit -f`. --control: the same SIGXFSZ comes from outside."""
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


def scenario(rig):
    subprocess.run(["c++", "-std=c++20", "-O1", "-shared", "-fPIC", f"-I{PREFIX}/include",
                    f"{HERE}/module.cpp", "-o", "module.so"], check=True)
    rig.write("fed.toml", FILE)
    rig.write("valve", "")
    rig.create(1, healthy=False)
    node = rig.nodes[0]
    until(lambda: valve()[-10:] == ["go"] * 10, 30, "fresh commands")
    before = len(valve())
    limit = 1 << 30
    resource.prlimit(node.pid, resource.RLIMIT_CORE, (0, 0))
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (limit, limit))
    if CONTROL:
        node.send_signal(signal.SIGXFSZ)
    else:
        os.truncate("trace", limit)
    code = node.wait(20)
    return "safe" not in valve()[before:], f"the node ended with {code}, and left the valve at {valve()[-1]}"


main(scenario)
