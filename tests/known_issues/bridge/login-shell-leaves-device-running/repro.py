"""In a container, a login shell, as su - starts one, runs the node. --control: a plain shell."""
import os
import signal
import time

import rig
from rig import CONTROL, TW, boot, common, last, main, put, spawn, text, until

DRIVE = """
import json, os, pathlib, time
import tagwarden as tw
HERE = pathlib.Path(__file__).parent
def tell(word):
    with open("CWD/device", "a") as line: line.write(word + "\\n")
class Guard(tw.Federate):
    go = tw.Output(int)
    tick = tw.Timer(period=100 * tw.ms)
    @tw.on(tick, writes=[go])
    def decide(self) -> None:
        self.go.set(1)
class Drive(tw.Sink):
    go = tw.Input(int)
    def open(self) -> None:
        OPEN
    @tw.on(go)
    def apply(self, command: tw.Delivery[int]) -> None:
        tell("stopped" if command.stale else "running")
    def fail_safe(self) -> None:
        tell("stopped")
"""
FILE = """module = "a/drive.py"
federate.guard = { type = "Guard", pin = "n0" }
federate.drive = { type = "Drive", pin = "n0", deadline = "2s", command_period = "100ms", time_limit = "30s" }
connect = [{ from = "guard.go", to = "drive.go" }]
"""


def write(opening="pass", top=""):
    os.makedirs("a", exist_ok=True)
    put("a/drive.py", (DRIVE.replace("OPEN", opening) + top).replace("CWD", os.getcwd()))
    put("federation.toml", FILE)


def runs(seconds=25):
    return until(lambda: text("device").split()[-10:] == ["running"] * 10, seconds)


def run():
    write()
    put(
        "init.sh",
        f"""(exec -a {"bash" if CONTROL else "-bash"} bash --noprofile -c """
        """'"$@"; exit $?' entry "$@"); exit $?\n""",
    )
    rig.start = lambda i: spawn(
        "n0.log",
        "unshare",
        "--map-root-user",
        "--pid",
        "--fork",
        "--kill-child",
        "--mount-proc",
        "bash",
        "init.sh",
        TW,
        "node",
        *common(0),
        "--no-realtime",
    )
    (box,) = boot()
    assert runs(), text("n0.log")
    pid = box.pid
    while kids := text(f"/proc/{pid}/task/{pid}/children").split():
        pid = int(kids[0])
        if text(f"/proc/{pid}/comm") == "tagwarden\n":
            node = pid
    os.kill(node, signal.SIGKILL)
    box.wait(60)
    time.sleep(1)
    return last("device") != "stopped", f"the container has ended, and the drive is {last('device')}"


main(run)
