"""2 went from GO to STOP under b8dfaeb, and GO returns with the upgrade. --control: one start later.

TAGWARDEN_EARLIER is where b8dfaeb is installed.
"""
import os
import time

from rig import CONTROL, Broken, Cluster, main, read, until, write

MODULE = """
import enum

import tagwarden as tw


class Order(enum.Enum):
    WAIT = 0
    SLOW = 1
    %s


class Guard(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    order = tw.Output(Order)

    @tw.on(tick, writes=[order])
    def decide(self):
        self.order.set(list(Order)[-1])


class Drive(tw.Sink):
    order = tw.Input(Order)

    @tw.on(order)
    def obey(self, order):
        with open("obeyed.txt", "a") as file:
            print(order.value.name, file=file)
"""
FILE = """module = "crane.py"
federate.guard.type = "Guard"
federate.drive.type = "Drive"
connect = [{ from = "guard.order", to = "drive.order" }]
"""


def scenario():
    earlier, path = os.environ.get("TAGWARDEN_EARLIER"), os.environ["PYTHONPATH"]
    if not earlier:
        raise Broken("set TAGWARDEN_EARLIER to an installed b8dfaeb")
    os.environ["PYTHONPATH"] = earlier + "/lib/python3/dist-packages"
    write("fed.toml", FILE)
    write("crane.py", MODULE % "GO = 2")
    cluster = Cluster(program=earlier + "/bin/tagwarden")
    cluster.init(), cluster.start(), cluster.stop()
    write("crane.py", MODULE % "STOP = 2")
    cluster.start()
    time.sleep(2)
    sender, = {code for shard in cluster.status()["shards"] for code in shard["code"]}
    cluster.stop()
    cluster.program, os.environ["PYTHONPATH"] = None, path
    if CONTROL:
        cluster.start(), cluster.stop()
    write("obeyed.txt", "")
    write("crane.py", MODULE % "GO = 2")
    cluster.start(wait=False)
    until("a command", lambda: read("obeyed.txt") or cluster.nodes["a"].poll() is not None)
    if not read("obeyed.txt"):
        return False, "the nodes refuse that code"
    time.sleep(2)
    same = any(sender in shard.get("code", []) for shard in cluster.status()["shards"])
    last = read("obeyed.txt").split()[-1]
    return same and last == "GO", f"the guard still sends STOP: {same}; the drive obeys {last}"


main(scenario)
