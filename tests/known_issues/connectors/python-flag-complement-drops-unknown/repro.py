"""A federate clears one fault with `&= ~`, and so one that its Flag lacks. --control: with `^=`."""
from rig import CONTROL, main, until

MODULE = """
from dataclasses import dataclass
import tagwarden as tw
import enum

class Fault(enum.Flag):
    HOT = 1
    WET = 2

class Road(tw.Federate):
    ask = tw.Input(Fault)
    answer = tw.Output(str)

    @dataclass
    class State:
        faults: Fault = Fault(0)

    state: State

    @tw.on(ask, writes=[answer])
    def latch(self, fault):
        self.state.faults |= fault
        self.state.faults &= ~Fault.HOT
        self.answer.set(str(self.state.faults.value))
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
    rig.write("road.py", MODULE.replace("&= ~", "^= self.state.faults & ") if CONTROL else MODULE)
    rig.write("fed.toml", 'module = "road.py"' + FILE)
    rig.create(1)
    books = rig.tail("--durable", "books")
    latched = answer(rig, books, "9")
    return latched != "8", f"faults 1 and 8, less fault 1, are {latched}"


main(scenario)
