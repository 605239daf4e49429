"""Earlier code runs the new lib/tariff.py by its path. --control: it imports it."""
import time

from rig import CONTROL, main, until

MODULE = """
from dataclasses import dataclass
import tagwarden as tw
import os, runpy, sys
HERE = os.path.dirname(__file__)
sys.path.insert(0, os.path.join(HERE, "lib"))
CENTS = runpy.run_path(HERE + "/lib/tariff.py")["CENTS"]

class Road(tw.Federate):
    ask = tw.Input(int)
    answer = tw.Output(str)

    @dataclass
    class State:
        cents: int = 0

    state: State

    @tw.on(ask, writes=[answer])
    def book(self, units):
        self.state.cents += units * CENTS
        if not units:
            self.answer.set(str(self.state.cents))
"""
FILE = """
ingress.gate = {}
federate.road.type = "Road"
subscriber.books.from = "road.answer"
connect = [{ from = "gate", to = "road.ask" }]
"""


def answer(rig, books, question):
    before = {str(each["tag"]) for each in books()}
    rig.ask("publish", "gate", input=question)
    fresh = until(lambda: [each for each in books() if str(each["tag"]) not in before], 10, "an answer")
    return fresh[0]["value"]


def scenario(rig):
    imports = MODULE.replace("CENTS = runpy", "from tariff import CENTS  #")
    rig.write("road.py", imports if CONTROL else MODULE)
    rig.write("lib/tariff.py", "CENTS = 1")
    rig.write("fed.toml", 'module = "road.py"' + FILE)
    rig.create(1)
    books = rig.tail("--durable", "books")
    answer(rig, books, "0")
    time.sleep(1)
    rig.ask("publish", "gate", input="1\n" * 50)
    time.sleep(0.15)
    rig.end(rig.nodes[0], 9)
    rig.write("lib/tariff.py", "CENTS = 1000")
    rig.node(0)
    total = answer(rig, books, "0")
    return total != "50", f"50 units that were booked at 1 cent come to {total}"


main(scenario)
