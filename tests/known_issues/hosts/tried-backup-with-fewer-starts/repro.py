"""A node is restored from a backup that was tried out, and has had fewer starts than the real nodes."""
import os
import shutil
import signal
import time

from rig import CONTROL, Cluster, build, main, write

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


def scenario():
    build("books.cpp", "books.so")
    write("fed.toml", FEDERATION)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    cluster.publish(charges(1, 10), "gate")
    cluster.stop()
    shutil.copytree("data", "backup")

    cluster.start()
    cluster.publish(charges(11, 30), "gate")
    cluster.stop()
    cluster.start()
    cluster.stop()

    # The bench: the same files on other hosts. No client writes to it, and it never meets the real nodes.
    os.rename("data", "real")
    os.rename("backup", "data")
    if not CONTROL:
        cluster.start()
        for _ in range(6):  # Each pause of a leader raises the term.
            leader = cluster.nodes[cluster.status()["shards"][0]["leader"]]
            leader.send_signal(signal.SIGSTOP)
            time.sleep(1.5)
            leader.send_signal(signal.SIGCONT)
            cluster.await_copies()
        cluster.stop()
    os.rename("data", "backup")
    os.rename("real", "data")

    shutil.rmtree("data/a")
    shutil.copytree("backup/a", "data/a")
    cluster.start(wait=False)
    time.sleep(5)
    status = cluster.status()
    if not status or not status["healthy"]:
        return False, "status is not healthy"
    amounts = [line["value"]["amount"] for line in cluster.tail("--durable", "books")]
    return len(amounts) < 30, f"30 charges were saved, and the ledger has {len(amounts)}; status is healthy"


main(scenario)
