"""The backups of a and c are tried out, with test charges. a's is restored, and a change does without c.
--control: the change has c's folder, and refuses."""
import os
import shutil

from rig import CONTROL, Broken, Cluster, build, main, write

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


def try_out(cluster):
    """The bench. It never meets the real nodes."""
    os.rename("data", "real")
    os.rename("backup", "data")
    cluster.start("ac", "--vouch", wait=False)
    for amount in range(1000, 1040):
        cluster.publish(charges(amount, amount), "gate")
    cluster.stop(ok=(0, 2))
    os.rename("data", "backup")
    os.rename("real", "data")


def scenario():
    build("books.cpp", "books.so")
    write("fed.toml", FEDERATION)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    cluster.publish(charges(1, 10), "gate")
    cluster.stop()
    for name in "ac":
        shutil.copytree(f"data/{name}", f"backup/{name}")
    cluster.start()
    cluster.publish(charges(11, 30), "gate")
    cluster.stop()
    try_out(cluster)
    shutil.rmtree("data/a")
    shutil.copytree("backup/a", "data/a")
    write("fed.toml", FEDERATION + 'federate.meter.type = "Meter"\n')
    if not CONTROL:
        shutil.rmtree("data/c")
    done = cluster.tw("change", "fed.toml", "--data", "data", *([] if CONTROL else ["--without", "c"]),
                      ok=(0, 2))
    if done.returncode == 2:
        return False, "the change is refused: " + " ".join(done.text.split())[-300:]
    cluster.start()
    amounts = [line["value"]["amount"] for line in cluster.tail("--durable", "books", seconds=3)]
    if not amounts:
        raise Broken("the subscriber got nothing")
    kept = sum(amount <= 30 for amount in amounts)
    return kept < 30, f"30 charges were saved; change exits with 0, and the ledger has {kept} of them"


main(scenario)
