"""A drive fails its deliveries, and new code breaks its `open`. --control: it was well before."""
from rig import CONTROL, Broken, Cluster, main, until, write

MODULE = """
import os
import tagwarden as tw

class Guard(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    command = tw.Output(int)

    @tw.on(tick, writes=[command])
    def decide(self) -> None:
        self.command.set(1)

class Drive(tw.Sink):
    command = tw.Input(int)

    def open(self) -> None:
        assert %s, "a bug in open"

    @tw.on(command)
    def apply(self, command: int) -> None:
        assert not os.path.exists("jammed")

    def fail_safe(self) -> None:
        pass
"""
FILE = """
module = "crane.py"
federate.guard.type = "Guard"
federate.drive = { type = "Drive", pin = "c", deadline = "1s", command_period = "100ms" }
budget.move = { federates = "drive", within = "1s" }
connect = [{ from = "guard.command", to = "drive.command" }]
"""


def scenario():
    write("crane.py", MODULE % True)
    write("fed.toml", FILE)
    cluster = Cluster("abc")
    cluster.init()
    cluster.start()
    if not CONTROL:
        write("jammed", "")
        until("the drive to fail", lambda: "failing on the same" in cluster.tw("status", ok=None).text, 60)
    write("crane.py", MODULE % False)
    restart = cluster.tw("restart", "--allow-outage", "--wait=20s", ok=(0, 2), timeout=200)
    if "a bug in open" not in cluster.tw("status", ok=None).text:
        raise Broken("the new code has not reached the drive: " + restart.text)
    return restart.returncode == 0, f"restart exited with {restart.returncode}, and the drive cannot open"


main(scenario)
