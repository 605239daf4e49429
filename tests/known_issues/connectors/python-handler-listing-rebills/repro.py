"""A handler of earlier code lists lib, from which a plugin has gone. --control: only the top level does."""
import os
import time

from rig import CONTROL, main, until

MODULE = """
from dataclasses import dataclass
import tagwarden as tw
import importlib, os, pkgutil, sys
HERE = os.path.dirname(__file__)
PLUGINS = HERE + "/lib"
sys.path.insert(0, PLUGINS)
def cents():
    return sum(importlib.import_module(each.name).CENTS for each in pkgutil.iter_modules([PLUGINS]))
CENTS = cents()

class Road(tw.Federate):
    ask = tw.Input(int)
    answer = tw.Output(str)

    @dataclass
    class State:
        cents: int = 0

    state: State

    @tw.on(ask, writes=[answer])
    def book(self, units):
        self.state.cents += units * cents()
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
    rig.write("road.py", MODULE.replace("* cents()", "* CENTS") if CONTROL else MODULE)
    rig.write("lib/fee_toll.py", "CENTS = 1")
    rig.write("fed.toml", 'module = "road.py"' + FILE)
    rig.create(1)
    books = rig.tail("--durable", "books")
    answer(rig, books, "0")
    time.sleep(1)
    rig.ask("publish", "gate", input="1\n" * 50)
    time.sleep(0.15)
    rig.end(rig.nodes[0], 9)
    os.remove("lib/fee_toll.py")
    rig.node(0)
    total = answer(rig, books, "0")
    return total != "50", f"50 units that were booked at 1 cent come to {total}"


main(scenario)
