"""Releases of a ledger that reads its price from a data file."""
import shutil
import time

from port import SOURCE, bills, park, up
from rig import until, write

READS = "import pathlib\nPRICE = int(pathlib.Path(__file__).with_name('price.txt').read_text())\n"
MODULE = READS + SOURCE.replace("self.params.price", "PRICE")


def start_with(price):
    write("price.txt", str(price))
    return up(MODULE)


def ship(cluster, price):
    write("price.txt", str(price))
    write("ledger.py", f"{MODULE}\nRELEASE = {price}\n")
    cluster.tw("apply", "fed.toml", "--trial", "100ms")
    time.sleep(2)


def restart_each(cluster, with_new_disk=False):
    for name in cluster.names:
        cluster.kill(name)
        if with_new_disk:
            shutil.rmtree("data/" + name)
            cluster.tw("init", "--data", "data", "--name", name, "--replace", cluster.ticket)
        cluster.start(name)
        until("sound copies", lambda: cluster.tw("status", "--copies", ok=None).returncode == 0)


def judge_bill(cluster, right):
    park(cluster)
    [price] = until("the bill", lambda: bills(cluster))
    return price != right, f"a move that was saved while the price was {right} is billed at {price}"
