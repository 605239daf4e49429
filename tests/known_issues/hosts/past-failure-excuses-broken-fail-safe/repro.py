"""A fail-safe failed once, in passing. New code breaks it for good. --control: it had not failed before."""
import os

from rig import CONTROL, Cluster, main, read, until, write

MODULE = """
import os
import time

import tagwarden as tw


class Guard(tw.Federate):
    tick = tw.Timer(period=20 * tw.ms)
    command = tw.Output(int)

    @tw.on(tick, writes=[command])
    def decide(self):
        self.command.set(1)


class Drive(tw.Sink):
    command = tw.Input(int)

    def open(self):
        time.sleep(1.5)  # Longer than the deadline, so each start is a lapse.

    @tw.on(command)
    def apply(self, command):
        pass

    def fail_safe(self):
        %s
"""
FILE = """module = "crane.py"
federate.guard.type = "Guard"
federate.drive = { type = "Drive", pin = "a", deadline = "1s", command_period = "20ms" }
connect = [{ from = "guard.command", to = "drive.command" }]
budget.move = { federates = "drive", within = "2s" }
"""
BROKEN = "has no attribute 'valve'"


def scenario():
    write("fed.toml", FILE)
    write("crane.py", MODULE % "ok = os.path.exists('plugged'); open('called', 'w'); assert ok")
    write("plugged" if CONTROL else "unplugged", "")
    cluster = Cluster()
    cluster.init(), cluster.start()
    until("the first lapse", lambda: os.path.exists("called"))
    until("health", lambda: cluster.status()["healthy"])
    write("crane.py", MODULE % "self.valve.close()")
    done = cluster.tw("restart", "--allow-outage", "--wait", "20s", ok=(0, 2))
    failures = read("a.log").count(BROKEN)
    healthy = cluster.status()["healthy"]
    return failures > 0 and done.returncode == 0, (
        f"failed calls of the new fail-safe: {failures}; restart exits with {done.returncode};"
        f" status is healthy: {healthy}")


main(scenario)
