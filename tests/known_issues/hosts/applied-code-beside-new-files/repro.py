"""Code is applied, and then the leader alone starts with the new files. --control: every node does."""
from rig import CONTROL, Cluster, main, until, write

MODULE = """
import tagwarden as tw

class Meter(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    used = tw.Output(int)

    @tw.on(tick, writes=[used])
    def count(self) -> None:
        self.used.set(%d)
"""
FILE = 'module = "meter.py"\nfederate.meter = { type = "Meter", count = %d }\n'


def scenario():
    write("meter.py", MODULE % 1)
    write("fed.toml", FILE % 1)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    write("meter.py", MODULE % 2)
    cluster.tw("apply", "fed.toml", "--trial=100ms")
    home = cluster.status()["shards"][0]["copies"][0]["node"]
    for node in "abc" if CONTROL else home:
        cluster.kill(node)
        cluster.start(node)
    until("its lead", lambda: cluster.status()["shards"][0]["leader"] == home, 60)
    status = cluster.tw("status", "--copies", ok=(0, 2))
    return status.returncode == 2, f"status --copies exited with {status.returncode}"


main(scenario)
