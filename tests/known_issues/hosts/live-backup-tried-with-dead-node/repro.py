"""A running node's backup is tried out with that of a dead node, which stays down until the restore.

The real nodes are killed soon after the backup. With --stopped they stop cleanly, and it is noticed.
"""
import os
import shutil
import signal
import sys
import time

from rig import CONTROL, Cluster, build, main, until, write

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
    """The bench: a's and b's backups on other hosts. It has no client, and never meets the real nodes."""
    os.rename("data", "real")
    os.rename("backup", "data")
    for _ in range(0 if CONTROL else 7):  # Each start raises the term.
        cluster.start("ab", "--vouch", wait=False)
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
    build("books.cpp", "books.so")
    write("fed.toml", FEDERATION)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    cluster.publish(charges(1, 10), "gate")
    time.sleep(1)
    cluster.kill("b")
    shutil.copytree("data/b", "backup/b")
    cluster.nodes["a"].send_signal(signal.SIGSTOP)  # As a snapshot of the file system would.
    shutil.copytree("data/a", "backup/a")
    cluster.nodes["a"].send_signal(signal.SIGCONT)
    cluster.publish(charges(11, 30), "gate")
    if "--stopped" in sys.argv:
        cluster.stop()
    else:
        cluster.kill()  # Before any has stored a commit.
    try_out(cluster)
    return restore_a(cluster)


main(scenario)
