"""A federate latches a fault that its Flag lacks. --control: an IntFlag."""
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
    rig.write("road.py", MODULE.replace("enum.Flag", "enum.IntFlag") if CONTROL else MODULE)
    rig.write("fed.toml", 'module = "road.py"' + FILE)
    rig.create(1)
    books = rig.tail("--durable", "books")
    latched = answer(rig, books, "8")
    return latched == "0", f"fault 8 was latched as {latched}"


main(scenario)
