"""`stop` exits with 0 and leaves a replacement at a new address running, though the cluster file has it."""
import shutil
import time

from rig import CONTROL, Cluster, build, main, say, tw, until, write

FILE = '''module = "books.so"
ingress.gate = { count = 2 }
federate.ledger = { type = "Ledger", count = 2 }
federate.meter = { type = "Meter", count = 3 }
federate.biller = { type = "Biller", maxwait = "auto" }
connect = [{ from = "gate", to = "ledger", apart = true }, { from = "meter", to = "biller", apart = true }]
budget.bill = { federates = "biller", within = "900ms" }
'''


def scenario():
    build("books.cpp", "books.so")
    write("fed.toml", FILE)
    cluster = Cluster("abcdefg")
    cluster.init()
    cluster.start()
    cluster.kill(["d"])
    shutil.rmtree("data/d")
    cluster.ports["d"] += 0 if CONTROL else 100
    cluster.shape(cluster.names)
    cluster.tw("init", "fed.toml", "--data", "data", "--name", "d", "--replace", cluster.ticket)
    cluster.start(["d"], wait=False)
    own = f"127.0.0.1:{cluster.ports['d']}"
    until("the replacement", lambda: tw("status", "--copies", "--connect", own, ok=None).returncode == 0)
    tw("drain", "d", "--connect", own)
    say(cluster.tw("status", ok=None).stdout)
    done = cluster.tw("stop", "--json", ok=(0, 2))
    time.sleep(8)
    running = [name for name, node in cluster.nodes.items() if node.poll() is None]
    unnamed = [name for name in running if f'"{name}"' not in done.stdout]
    return bool(unnamed), f"stop exited with {done.returncode}: {done.stdout.strip()}; running: {running}"


main(scenario)
