"""Each host has a file of its own in ../common, which nothing imports. --control: they are alike."""
import re
import time

from rig import CONTROL, TW, Trouble, free_port, main, until

MODULE = """
from dataclasses import dataclass
import tagwarden as tw
import os, sys
ROOT = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
sys.path.insert(0, ROOT)
from common import tariff

class Road(tw.Federate):
    ask = tw.Input(int)
    answer = tw.Output(str)

    @dataclass
    class State:
        cents: int = 0

    state: State

    @tw.on(ask, writes=[answer])
    def book(self, units):
        self.state.cents += units * tariff.CENTS
        if not units:
            self.answer.set(str(self.state.cents))
"""
FILE = """
module = "app/road.py"
ingress.gate = {}
federate.road.type = "Road"
subscriber.books.from = "road.answer"
connect = [{ from = "gate", to = "road.ask" }]
"""


def scenario(rig):
    for i in range(3):
        rig.write(f"h{i}/app/road.py", MODULE)
        rig.write(f"h{i}/common/tariff.py", "CENTS = 1")
        rig.write(f"h{i}/common/scratch.py", f"print({0 if CONTROL else i})")
        rig.write(f"h{i}/fed.toml", FILE)
    rig.write("cluster.toml", "".join(f'[[node]]\nname = "n{i}"\nhost = "127.0.0.1"\nport = {free_port()}\n'
                                      for i in range(3)))
    rig.ask("init", "h0/fed.toml", "--data", "data", "--start-in", "1s")
    for i in range(3):
        rig.nodes[i] = rig.start(f"n{i}", TW, "node", f"h{i}/fed.toml", "--cluster", "cluster.toml",
                                 "--data", "data", "--name", f"n{i}", "--no-realtime")
    rig.healthy(8, None)
    if not (row := re.search(r"^1 +bulk +1 +\S+ +n(\d)", rig.ask("status", check=False).stdout, re.M)):
        raise Trouble("the federate's shard has no leader")
    for _ in range(5):
        rig.ask("publish", "gate", input="1\n" * 10)
    time.sleep(0.05)
    rig.end(rig.nodes[int(row[1])], 9)
    books = rig.tail("--durable", "books")
    rig.ask("publish", "gate", input="0")
    if until(books, 20):
        return False, f"another node took over, and 50 units come to {books()[0]['value']}"
    status = rig.ask("status", check=False).stdout
    if "LACKS THE CODE" not in status:
        raise Trouble(status)
    return True, "20 s after one of three nodes died the shard has no leader: both others LACK THE CODE"


main(scenario)
