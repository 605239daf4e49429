"""A federate's code crashes as it starts it from a saved state. It is mended, deployed and released as
docs/faults.md says. Does it go on? With --control the code throws instead."""
import time

from rig import CONTROL, Cluster, main, say, until, write

CODE = """
import os
from dataclasses import dataclass
import tagwarden as tw

class Count(tw.Federate):
    @dataclass
    class State:
        n: int = 0
    state: State
    tick = tw.Timer(period=10 * tw.ms)
    out = tw.Output(int)

    def initial(self):
        if os.path.exists("cursed"):
            %s
        return self.State()

    @tw.on(tick, writes=[out])
    def go(self):
        self.state.n += 1
        self.out.set(self.state.n)

class Till(tw.Sink):
    n = tw.Input(int)

    @tw.on(n)
    def book(self, got):
        with open("booked", "a") as file:
            print(got.value, file=file)
"""
FILE = """module = "m.py"
federate.count.type = "Count"
federate.till.type = "Till"
connect = [{ from = "count", to = "till" }]
"""


def booked():
    return len(set(open("booked").read().split()))


def scenario():
    write("m.py", CODE % ("raise OSError()" if CONTROL else "os.abort()"))
    write("fed.toml", FILE), write("booked", "")
    cluster = Cluster()
    cluster.init(), cluster.start()
    until("bookings", lambda: booked() > 50)
    cluster.stop()
    write("cursed", "")
    cluster.start(wait=False)
    until("the quarantine", lambda: "QUARANTINED" in cluster.tw("status", ok=None).stdout)
    time.sleep(8)
    until("current copies", cluster.is_current)
    write("m.py", CODE % "pass")
    codes = [cluster.tw("restart", "--wait", "15s", ok=None).returncode]
    before = booked()
    for _ in range(3):
        time.sleep(2)
        codes.append(cluster.tw("release", "count", ok=None).returncode)
        time.sleep(6)
        if booked() > before + 100:
            break
    status = cluster.tw("status", ok=None).stdout
    say(*(open(n + ".log").read() for n in "abc"))
    held = [line for line in status.splitlines() if "QUARANTINED" in line]
    return bool(held), f"restart and releases exited {codes}; {booked() - before} bookings since; {held}"


main(scenario)
