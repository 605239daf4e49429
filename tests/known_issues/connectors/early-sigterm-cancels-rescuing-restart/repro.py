"""A node gets SIGTERM in a delivery, which then crashes with the lock that the fail-safe needs.

Control: SIGTERM comes half a second after the crash.
"""
import os
import subprocess
import time

from rig import CONTROL, PREFIX, main, until

HERE = os.path.dirname(os.path.abspath(__file__))
FILE = """
module = "module.so"
ingress.lidar = { driver = "Scanner", pin = "n0" }
federate.drive = { type = "Drive", pin = "n0", deadline = "2s", command_period = "200ms" }
connect = [{ from = "lidar", to = "drive.go" }]
"""


def valve():
    with open("valve") as file:
        return file.read().split()


def scenario(rig):
    subprocess.run(["c++", "-std=c++20", "-O0", "-shared", "-fPIC", f"-I{PREFIX}/include",
                    f"{HERE}/module.cpp", "-o", "module.so"], check=True)
    rig.write("fed.toml", FILE)
    rig.write("valve", "")
    rig.create(1, healthy=False)
    until(lambda: valve()[-10:] == ["go"] * 10, 30, "fresh commands")
    rig.write("crash", "")
    until(lambda: "busy" in valve(), 10, "the delivery")
    if CONTROL:
        time.sleep(1)
    rig.nodes[0].terminate()
    code = rig.nodes[0].wait(20)
    since = valve()[valve().index("busy") - 1:]
    return "safe" not in since, f"the node exited with {code}, and the valve's last calls were {since}"


main(scenario)
