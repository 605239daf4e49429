"""A release renames a data file that the module checks for as it loads. The node is killed. --control: no
release."""
import os

from rig import CONTROL, boot, last, main, put, text, until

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
    write(
        top=(
            'LIMITS = HERE / "limits.json"\nif not LIMITS.exists(): raise RuntimeError("limits.json is'
            ' missing")\nTOP = json.loads(LIMITS.read_text())["top"]\n'
        )
    )
    put("a/limits.json", '{"top": 3}')
    (node,) = boot()
    assert runs(), text("n0.log")
    if not CONTROL:
        os.rename("a/limits.json", "a/speeds.json")
        put("a/drive.py", text("a/drive.py").replace("limits.json", "speeds.json"))
    node.kill()
    node.wait()
    assert until(lambda: "fail-safe process has stopped" in text("n0.log"), 70), text("n0.log")
    print(text("n0.log"))
    return last("device") != "stopped", f"the drive is {last('device')}; log: {last('n0.log')}"


main(run)
