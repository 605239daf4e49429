"""`restart --node` of a bulk sink's home ends before the new sink has run. --control: a trial of 8 s."""
import time

from rig import CONTROL, Cluster, main, read, until, write

MODULE = '''
import os

import tagwarden as tw


class Meter(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    used = tw.Output(int)

    @tw.on(tick, writes=[used])
    def count(self):
        self.used.set(1)


class Book(tw.Sink):
    used = tw.Input(int)

    @tw.on(used)
    def note(self, used):
        assert not os.path.exists("%s")
        with open("book.txt", "a") as file:
            print(used.tag.time, file=file)
'''
FEDERATION = '''
module = "book.py"
federate.meter.type = "Meter"
federate.book.type = "Book"
together = [{ federates = ["meter", "book"] }]
connect = [{ from = "meter.used", to = "book.used" }]
'''


def scenario():
    write("book.py", MODULE % "fault")
    write("fed.toml", FEDERATION)
    write("book.txt", "")
    cluster = Cluster()
    cluster.init()
    cluster.start()
    until("deliveries", lambda: read("book.txt"))
    until("health", lambda: cluster.status()["healthy"])
    leader = cluster.status()["shards"][0]["leader"]
    write("book.py", MODULE % "book.py")
    trial = ["--trial", "8s"] if CONTROL else []
    restart = cluster.tw("restart", "--node", leader, "--wait", "10s", *trial, ok=(0, 2))
    until("the failure", lambda: "sink book failed" in read(leader + ".log"))
    before = len(read("book.txt").split())
    time.sleep(2)
    delivered = len(read("book.txt").split()) - before
    return (restart.returncode == 0 and delivered == 0,
            f"restart exited with {restart.returncode}; back on {leader}, {delivered} deliveries in 2 s")


main(scenario)
