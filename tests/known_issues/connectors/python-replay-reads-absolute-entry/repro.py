"""`replay` runs the present lib/tariff.py, not the kept one. --control: the entry is made from __file__."""
import time

from rig import CONTROL, Trouble, main, until

MODULE = """
from dataclasses import dataclass
import tagwarden as tw
import os, sys
ROOT = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
sys.path.insert(0, ENTRY)
import tariff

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


def answer(rig, books):
    before = {str(each["tag"]) for each in books()}
    rig.ask("publish", "gate", input="0")
    fresh = until(lambda: [each for each in books() if str(each["tag"]) not in before], 25)
    return fresh and fresh[0]["value"]


def scenario(rig):
    entry = 'os.path.join(os.path.dirname(__file__), "lib")' if CONTROL else repr(f"{rig.dir}/app/lib")
    rig.write("app/road.py", MODULE.replace("ENTRY", entry))
    rig.write("app/lib/tariff.py", "CENTS = 1")
    rig.write("fed.toml", FILE)
    rig.create(1)
    books = rig.tail("--durable", "books")
    rig.ask("publish", "gate", input="1\n" * 50)
    if answer(rig, books) != "50":
        raise Trouble("no answer")
    rig.ask("stop")
    time.sleep(1)
    rig.tw("replay", "data")
    rig.write("app/lib/tariff.py", "CENTS = 1000")
    done = rig.tw("replay", "data", check=False)
    return "replays differently" in done.stdout, f"replay of a sound history: {done.stdout.splitlines()[0]}"


main(scenario)
