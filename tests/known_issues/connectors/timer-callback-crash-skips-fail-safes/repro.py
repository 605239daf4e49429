"""The callback of a driver's SIGEV_THREAD timer crashes. --control: an ordinary thread does."""
import os
import subprocess
import time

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
deadline = "400ms"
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
    until(lambda: valve()[-10:] == ["go"] * 10, 30, "fresh commands")
    before = len(valve())
    rig.write("crash-in-thread" if CONTROL else "crash-in-timer", "")
    time.sleep(4)
    code = rig.nodes[0].poll()
    stopped = "safe" in valve()[before:] and (code is None or valve()[-1] != "go")
    return not stopped, (f"the node {'runs' if code is None else f'ended with {code}'}, the fail-safe was "
                         f"{'called' if stopped else 'NOT called'}, and the valve's last is '{valve()[-1]}'")


main(scenario)
