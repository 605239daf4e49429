"""A federation from b8dfaeb: a replaced disk starts with GO for STOP, while the other nodes are frozen.

--control: they answer. TAGWARDEN_EARLIER is where b8dfaeb is installed.
"""
import os
import shutil
import signal
import time

from rig import CONTROL, Broken, Cluster, main, read, until, write

ORDERS = """
import enum

import tagwarden as tw


class Order(enum.Enum):
    WAIT = 0
    SLOW = 1
    %s = 2
"""
GUARD = """

class Guard(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    order = tw.Output(Order)

    @tw.on(tick, writes=[order])
    def decide(self):
        self.order.set(Order.STOP)
"""
DRIVE = """

class Drive(tw.Sink):
    order = tw.Input(Order)

    @tw.on(order)
    def obey(self, order):
        with open("obeyed.txt", "a") as file:
            print(order.value.name, file=file)
"""
FILE = """module = ["guard.py", "drive.py"]
federate.guard.type = "Guard"
federate.drive = { type = "Drive", pin = "a" }
connect = [{ from = "guard.order", to = "drive.order" }]
"""


def scenario():
    earlier, path = os.environ.get("TAGWARDEN_EARLIER"), os.environ["PYTHONPATH"]
    if not earlier:
        raise Broken("set TAGWARDEN_EARLIER to an installed b8dfaeb")
    os.environ["PYTHONPATH"] = earlier + "/lib/python3/dist-packages"
    write("fed.toml", FILE)
    write("guard.py", ORDERS % "STOP" + GUARD)
    write("drive.py", ORDERS % "STOP" + DRIVE)
    cluster = Cluster(program=earlier + "/bin/tagwarden")
    cluster.init(), cluster.start(), cluster.stop()
    cluster.program, os.environ["PYTHONPATH"] = None, path
    write("obeyed.txt", "")
    cluster.start()
    until("STOP", lambda: "STOP" in read("obeyed.txt"))
    cluster.kill("a")
    shutil.rmtree("data/a")
    cluster.tw("init", "--pack", "data/b", "--data", "data", "--name", "a", "--replace", cluster.ticket)
    write("drive.py", ORDERS % "GO" + DRIVE)
    write("a.log", "")
    others = [] if CONTROL else [cluster.nodes[name] for name in "bc"]
    for node in others:
        node.send_signal(signal.SIGSTOP)
    cluster.start("a", wait=False)
    until("a verdict", lambda: "ready on" in read("a.log") or cluster.nodes["a"].poll() is not None)
    for node in others:
        node.send_signal(signal.SIGCONT)
    until("a's end or GO", lambda: cluster.nodes["a"].poll() is not None or "GO" in read("obeyed.txt"))
    time.sleep(2)
    last = read("obeyed.txt").split()[-1]
    return last == "GO", f"the guard sends STOP, and the drive obeys {last}"


main(scenario)
