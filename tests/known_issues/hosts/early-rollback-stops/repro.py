"""New code starves a drive, and is rolled back before the drive is overdue.
--control: it is rolled back once the drive is overdue."""
from rig import CONTROL, Broken, Cluster, main, until, write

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
budget.move = { federates = "drive", within = "12s" }
connect = [{ from = "guard.command", to = "drive.command" }]
"""


def scenario():
    write("crane.py", MODULE % True)
    write("fed.toml", FILE)
    cluster = Cluster("abc")
    cluster.init()
    cluster.start()

    def is_starved():
        return "no command" in cluster.tw("status", ok=None).text

    write("crane.py", MODULE % False)
    cluster.kill()
    cluster.start()
    if CONTROL:
        until("the drive to be overdue", is_starved, 60)
    elif is_starved():
        raise Broken("the drive was overdue before the rollback")
    write("crane.py", MODULE % True)
    rollback = cluster.tw("restart", "--allow-outage", "--trial=10s", "--wait=20s", ok=(0, 2), timeout=200)
    said = " ".join(rollback.stdout.split())
    if rollback.returncode and "no command" not in said:
        raise Broken(f"restart failed for another reason: {said}")
    return rollback.returncode != 0, f"the rollback exited with {rollback.returncode}: {said}"


main(scenario)
