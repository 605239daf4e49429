"""A rule beside the module is renamed after a crash, and a comment added. --control: only the comment."""
import os
import time

from rig import CONTROL, Trouble, main, until

MODULE = """
from dataclasses import dataclass
import tagwarden as tw
import pathlib, runpy
HERE = pathlib.Path(__file__).parent
CENTS = sum(runpy.run_path(str(each))["CENTS"] for each in HERE.glob("rule_*.py"))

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
    if not fresh:
        raise Trouble("no answer: " + rig.ask("status", check=False).stdout[-600:])
    return fresh[0]["value"]


def scenario(rig):
    rig.write("app/road.py", MODULE)
    rig.write("app/rule_toll.py", "CENTS = 1")
    rig.write("fed.toml", FILE)
    rig.create(1)
    books = rig.tail("--durable", "books")
    answer(rig, books)
    time.sleep(1)
    rig.ask("publish", "gate", input="1\n" * 50)
    time.sleep(0.15)
    rig.end(rig.nodes[0], 9)
    rig.write("app/road.py", MODULE + "# Edited.")
    if not CONTROL:
        os.rename("app/rule_toll.py", "app/rule_levy.py")
    rig.node(0)
    total = answer(rig, books)
    return total != "50", f"50 units that were booked at 1 cent come to {total}"


main(scenario)
