"""A sink loads a 1,100 MB map once, under a limit of 1,300 MB. --control: under 4,000 MB."""
import resource
import os

from rig import CONTROL, boot, main, put, text, until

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
    write('self.map = b"x" * (1100 * 10**6); tell("loaded")')
    limit = (4000 if CONTROL else 1300) * 10**6
    resource.setrlimit(resource.RLIMIT_RSS, (limit, limit))
    (node,) = boot(wait=False)
    until(lambda: "running" in text("device") or "quarantined" in text("n0.log"), 45)
    ok = runs(5)
    print(text("n0.log"))
    peak = [row.split()[1] for row in open(f"/proc/{node.pid}/status") if row.startswith("VmHWM")]
    assert ok or "quarantined" in text("n0.log")
    return (
        not ok,
        (
            f"the drive {'runs' if ok else 'is quarantined'}; the process's peak is {peak} kB, of"
            f" {limit // 1024}"
        ),
    )


main(run)
