"""New code gives a drive no commands. It has a `command_period`, but no budget. --control: it has one."""
import time

from rig import CONTROL, Broken, Cluster, main, write

MODULE = """
import tagwarden as tw

class Guard(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    command = tw.Output(int)

    @tw.on(tick, writes=[command])
    def decide(self) -> None:
        if %s:
            self.command.set(1)

class Drive(tw.Sink):
    command = tw.Input(int)

    @tw.on(command)
    def apply(self, command: int) -> None:
        pass

    def fail_safe(self) -> None:
        pass
"""
FILE = """
module = "crane.py"
federate.guard.type = "Guard"
federate.drive = { type = "Drive", pin = "c", deadline = "1s", command_period = "100ms" }
connect = [{ from = "guard.command", to = "drive.command" }]
"""


def scenario():
    write("crane.py", MODULE % True)
    write("fed.toml", FILE + 'budget.move = { federates = "drive", within = "1s" }\n' * CONTROL)
    cluster = Cluster("abc")
    cluster.init()
    cluster.start()
    write("crane.py", MODULE % False)
    restart = cluster.tw("restart", "--allow-outage", "--wait=20s", ok=(0, 2), timeout=200)
    time.sleep(10)
    if "no command" not in (why := cluster.tw("why", "drive", ok=None).text):
        raise Broken("the drive is not starved: " + why)
    status = cluster.tw("status", ok=(0, 2))
    return (0 in (restart.returncode, status.returncode),
            f"restart exited with {restart.returncode}, and status with {status.returncode}")


main(scenario)
