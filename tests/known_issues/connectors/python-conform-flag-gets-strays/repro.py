"""A Flag that asks for CONFORM is sent a bit that it lacks. --control: only one that it has."""
from rig import CONTROL, main, until

MODULE = """
import tagwarden as tw
import enum

class Fault(enum.Flag, boundary=enum.CONFORM):
    HOT = 1
    WET = 2

class Road(tw.Federate):
    ask = tw.Input(Fault)
    answer = tw.Output(str)

    @tw.on(ask, writes=[answer])
    def look_up(self, fault):
        self.answer.set({Fault.HOT: "hot"}.get(fault, "nothing"))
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
    rig.write("road.py", MODULE)
    rig.write("fed.toml", 'module = "road.py"' + FILE)
    rig.create(1)
    books = rig.tail("--durable", "books")
    found = answer(rig, books, "1" if CONTROL else "9")
    return found != "hot", f"the lookup found {found}"


main(scenario)
