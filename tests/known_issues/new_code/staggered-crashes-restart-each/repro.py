"""The 20 members of a bank have one bug, which each meets 20 ms after the last. How often does the node
restart, and how long does a healthy sink wait? With --control all meet it at one tag."""
import time

from rig import CONTROL, Cluster, main, until, write

CODE = """
import os
import time
from dataclasses import dataclass
import tagwarden as tw

class Count(tw.Federate):
    @dataclass
    class State:
        n: int = 0
    state: State
    tick = tw.Timer(period=10 * tw.ms)
    out = tw.Output(int)

    @tw.on(tick, writes=[out])
    def go(self):
        self.state.n += 1
        self.out.set(self.state.n)

class Bad(tw.Federate):
    n = tw.Input(int)

    @tw.on(n)
    def go(self, n):
        if n == 300 + %d * self.index:
            os.abort()

class Till(tw.Sink):
    n = tw.Input(int)

    @tw.on(n)
    def book(self, got):
        with open("booked", "a") as file:
            print(time.time() - got.value / 100, file=file)
""" % (0 if CONTROL else 2)
FILE = """module = "m.py"
federate.count.type = "Count"
federate.bad = { type = "Bad", count = 20 }
federate.till.type = "Till"
connect = [{ from = "count", to = "till" }, { from = "count", to = "bad" }]
together = [{ federates = ["count", "till", "bad"] }]
"""


def scenario():
    write("m.py", CODE), write("fed.toml", FILE)
    cluster = Cluster("a")
    cluster.init(), cluster.start()
    until("the last crash", lambda: "bad[19] is quarantined" in open("a.log").read(), 90)
    time.sleep(3)
    times = [float(line) for line in open("booked")]
    restarts = open("a.log").read().count("restarting")
    return restarts > 5, f"{restarts} restarts; the healthy sink fell {max(times) - min(times):.1f} s behind"


main(scenario)
