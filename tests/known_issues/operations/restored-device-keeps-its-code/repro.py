"""The hosts have a later release at a restore (--control: the backup's), which mends a brake's code. The
operator applies it again, and restarts the nodes, as apply.md says for a sink with a command_period."""
import os
import shutil
import time

from port import SOURCE
from rig import CONTROL, Cluster, main, write

FILE = """module = "ledger.py"
federate.guard = { type = "Guard", pin = "a" }
federate.brake = { type = "Brake", pin = "a", deadline = "1s", command_period = "2s" }
connect = [{ from = "guard.out", to = "brake.command" }]
"""
BRAKE = """

class Brake(tw.Sink):
    command = tw.Input(int)

    @tw.on(command)
    def put(self, command: tw.Delivery[int]) -> None:
        with open("device", "a") as file:
            file.write("%d")

    def fail_safe(self) -> None:
        pass
"""


def scenario():
    os.mkdir("desk")
    for folder in ".", "desk":
        write(folder + "/ledger.py", SOURCE + BRAKE % 1)
        write(folder + "/fed.toml", FILE)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    cluster.tw("backup", "backup")
    cluster.kill()
    shutil.rmtree("data")
    write("ledger.py", SOURCE + BRAKE % (1 if CONTROL else 2))
    cluster.tw("restore", "backup", "desk/fed.toml", "--data", "data")
    cluster.start()
    write("ledger.py", SOURCE + BRAKE % 2)
    applied = cluster.tw("apply", "fed.toml", ok=None)
    restarted = cluster.tw("restart", "--allow-outage", ok=None, timeout=120)
    time.sleep(3)
    version = open("device").read()[-1]
    return version != "2", (
        f"apply exited with {applied.returncode} and restart with {restarted.returncode}; "
        f"the brake runs release {version}"
    )


main(scenario)
