"""A node ends in each of the ways that it cannot see coming. --control: an ordinary thread crashes."""
import os
import resource
import signal
import subprocess
import time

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
PYTHON_MODULE = """
import re

import tagwarden as tw


def set_valve(state):
    with open("valve", "a") as valve:
        print(state, file=valve)


class Drive(tw.Sink):
    go = tw.Input(int)

    @tw.on(go)
    def apply(self, command):
        set_valve("go")
        re.match("(a+)+$", "a" * 60 + "b")

    def fail_safe(self):
        set_valve("safe")
"""
PYTHON_FILE = """
module = "drive.py"
ingress.lever = {}
federate.drive = { type = "Drive", pin = "n0", deadline = "1h", command_period = "1h" }
connect = [{ from = "lever", to = "drive.go" }]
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


def is_left_running_by_python(rig):
    """SIGQUIT comes while a call in C keeps the GIL."""
    rig.end(rig.nodes[0], signal.SIGKILL)
    os.mkdir("python")
    os.chdir("python")
    rig.write("drive.py", PYTHON_MODULE)
    rig.write("fed.toml", PYTHON_FILE)
    rig.write("valve", "")
    signal.signal(signal.SIGQUIT, signal.SIG_DFL)
    rig.create(1)
    resource.prlimit(rig.nodes[0].pid, resource.RLIMIT_CORE, (0, 0))
    rig.ask("publish", "lever", input="1\n")
    until(lambda: "go" in valve(), 30, "the command")
    time.sleep(0.2)
    rig.end(rig.nodes[0], signal.SIGQUIT)
    return valve()[-1] == "go"


def scenario(rig):
    subprocess.run(["c++", "-std=c++20", "-O1", "-shared", "-fPIC", f"-I{PREFIX}/include",
                    f"{HERE}/module.cpp", "-o", "module.so"], check=True)
    rig.write("fed.toml", FILE)
    rig.write("valve", "")
    rig.create(1, healthy=False)
    ways = ["crash"] if CONTROL else WAYS
    left = [way for way in ways if is_left_running(rig, way)]
    if not CONTROL and is_left_running_by_python(rig):
        left.append("kept-gil")
    return bool(left), f"no fail-safe in {len(left)} ways: {', '.join(left)}"


main(scenario)
