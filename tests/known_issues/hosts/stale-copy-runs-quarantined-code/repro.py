"""A federate with steps since its snapshot crashes as it starts. A node that missed its quarantine returns
with the mended module. --control: it has made no steps."""
import time

from rig import CONTROL, Cluster, main, read, until, write

MODULE = """
import os
from dataclasses import dataclass
import tagwarden as tw

class Ledger(tw.Federate):
    @dataclass
    class State:
        total: int = 0

    tick = tw.Timer(offset=%d * tw.ms, period=10 * tw.ms)

    def initial(self) -> State:
        if %s and os.path.exists("damaged"):
            os.abort()
        return self.State()

    @tw.on(tick)
    def count(self) -> None:
        self.state.total += 1
"""
OFFSET_MS = 3_600_000 if CONTROL else 0


def scenario():
    write("books.py", MODULE % (OFFSET_MS, True))
    write("fed.toml", 'module = "books.py"\nfederate.ledger.type = "Ledger"\n')
    cluster = Cluster("abc")
    cluster.init()
    cluster.start()
    time.sleep(1)
    cluster.kill()
    write("damaged", "")
    cluster.start("ab", "--vouch", wait=False)
    until("the quarantine", lambda: "QUARANTINED" in cluster.tw("status", ok=None).text.upper(), 60)
    time.sleep(5)
    write("books.py", MODULE % (OFFSET_MS, False))
    cluster.start("c")
    time.sleep(10)
    crashes = read("c.log").count("was stopped at")
    return crashes > 0, f"the node with the mended module crashed {crashes} times in the earlier code"


main(scenario)
