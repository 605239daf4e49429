"""A backup is tried out under b8dfaeb, and restored at the upgrade. --control: it is not tried.

TAGWARDEN_EARLIER is where b8dfaeb is installed. With --upgraded the nodes first run under this release.
"""
import os
import shutil
import sys
import time

from rig import CONTROL, Broken, Cluster, build, main, until, write

FEDERATION = '''
module = "books.so"
ingress.gate = {}
federate.ledger.type = "Ledger"
connect = [{ from = "gate", to = "ledger.charge" }]
together = [{ federates = ["gate", "ledger"] }]
subscriber.books.from = "ledger.total"
'''


def charges(first, last):
    return [{"amount": amount, "note": ""} for amount in range(first, last + 1)]


def leader_of(cluster):
    def leader():
        status = cluster.status()
        return status and status["shards"][0].get("leader")

    return until("a leader", leader)


def try_out(cluster):
    """The bench: the backups on other hosts. It has no client, and never meets the real nodes."""
    os.rename("data", "real")
    os.rename("backup", "data")
    for _ in range(0 if CONTROL else 10):  # Each start raises the term.
        cluster.start(wait=False)
        leader_of(cluster)
        time.sleep(0.5)
        cluster.kill()
    os.rename("data", "backup")
    os.rename("real", "data")


def restore_a(cluster):
    shutil.rmtree("data/a")
    shutil.copytree("backup/a", "data/a")
    cluster.start(wait=False)
    end = time.time() + 12
    while not ((status := cluster.status()) and status["healthy"]):
        if time.time() > end:
            return False, "status is not healthy"
        time.sleep(0.2)
    amounts = [line["value"]["amount"] for line in cluster.tail("--durable", "books", seconds=3)]
    if not amounts:
        raise RuntimeError("the subscriber got nothing")
    return len(amounts) < 30, f"30 charges were saved, and the ledger has {len(amounts)}; status is healthy"


def scenario():
    earlier = os.environ.get("TAGWARDEN_EARLIER")
    if not earlier:
        raise Broken("set TAGWARDEN_EARLIER to an installed b8dfaeb")
    build("books.cpp", "books.so", prefix=earlier)
    write("fed.toml", FEDERATION)
    cluster = Cluster(program=earlier + "/bin/tagwarden")
    cluster.init()
    cluster.start()
    cluster.publish(charges(1, 10), "gate")
    cluster.stop()
    shutil.copytree("data", "backup")
    cluster.start()
    cluster.publish(charges(11, 30), "gate")
    cluster.stop()
    try_out(cluster)
    cluster.program = None
    if "--upgraded" in sys.argv:
        cluster.start()
        cluster.stop()
    return restore_a(cluster)


main(scenario)
