"""A drive's key is rotated to a file with a new name, and the node is killed. --control: rotated in place."""
import os
import time

from rig import CONTROL, boot, main, put, start, text, until

DRIVE = """
import pathlib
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
        if max(HERE.glob("key-*.txt")).read_text() != open("CWD/wanted").read():
            tell("bad-login")
            raise PermissionError("the drive refuses this key")
    @tw.on(go)
    def apply(self, command: tw.Delivery[int]) -> None:
        tell("stopped" if command.stale else "running")
    def fail_safe(self) -> None:
        tell("stopped")
"""


def run():
    os.mkdir("a")
    put("a/drive.py", DRIVE.replace("CWD", os.getcwd())), put("a/key-1.txt", "one"), put("wanted", "one")
    put(
        "federation.toml",
        """module = "a/drive.py"
federate.guard = { type = "Guard", pin = "n0" }
federate.drive = { type = "Drive", pin = "n0", deadline = "2s", command_period = "100ms", time_limit = "30s" }
connect = [{ from = "guard.go", to = "drive.go" }]
""",
    )
    (node,) = boot()
    assert until(lambda: text("device").split()[-10:] == ["running"] * 10, 25), text("n0.log")
    os.remove("a/key-1.txt"), put("a/key-1.txt" if CONTROL else "a/key-2.txt", "two"), put("wanted", "two")
    node.kill(), node.wait()
    put("device", "")
    began = time.time()
    start(0)
    assert until(lambda: "running" in text("device"), 70), text("n0.log")
    print(text("n0.log"))
    bad = text("device").count("bad-login")
    return (
        bad > 0,
        (
            f"first word {text('device').split()[0]}; then {bad} logins with the withdrawn key; commands"
            f" again after {time.time() - began:.1f} s"
        ),
    )


main(run)
