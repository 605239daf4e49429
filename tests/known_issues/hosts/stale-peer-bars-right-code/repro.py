"""A federation from b8dfaeb: a node has the right drive, and those that never ran it a stale one.

--control: theirs is right too. TAGWARDEN_EARLIER is where b8dfaeb is installed.
"""
import os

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
    cluster.init()

    def start():
        for name in "bca":
            write("drive.py", ORDERS % ("STOP" if CONTROL or name == "a" else "GO") + DRIVE)
            write(f"{name}.log", "")
            cluster.start(name, wait=False)
            until("a verdict", lambda: "ready on" in read(f"{name}.log") or "Undo" in read(f"{name}.log"))

    start(), cluster.await_copies(), cluster.stop()
    cluster.program, os.environ["PYTHONPATH"] = None, path
    start()
    refused = "value 2" in read("a.log")
    return refused, f"after the upgrade, the node refuses the code that it ran: {refused}"


main(scenario)
