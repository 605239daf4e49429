"""A class of a file that is run by its path is pickled, after a crash and a comment. --control: none."""
import time

from rig import CONTROL, Trouble, main, until

MODULE = """
from dataclasses import dataclass
import tagwarden as tw
import importlib.util, pathlib, pickle, sys
spec = importlib.util.spec_from_file_location("levy", pathlib.Path(__file__).parent / "levy.py")
levy = sys.modules["levy"] = importlib.util.module_from_spec(spec)
spec.loader.exec_module(levy)

class Road(tw.Federate):
    ask = tw.Input(int)
    answer = tw.Output(str)

    @dataclass
    class State:
        cents: int = 0

    state: State

    @tw.on(ask, writes=[answer])
    def book(self, units):
        self.state.cents += units * pickle.loads(pickle.dumps(levy.Rate())).cents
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
    rig.write("app/levy.py", "class Rate: cents = 1")
    rig.write("fed.toml", FILE)
    rig.create(1)
    books = rig.tail("--durable", "books")
    answer(rig, books)
    time.sleep(1)
    rig.ask("publish", "gate", input="1\n" * 50)
    time.sleep(0.15)
    rig.end(rig.nodes[0], 9)
    if not CONTROL:
        rig.write("app/road.py", MODULE + "# Edited.")
    node = rig.node(0)
    rig.ask("publish", "gate", input="0")
    if until(lambda: "PicklingError" in node.log(), 8):
        return True, "quarantined: " + next(x for x in node.log().splitlines() if "PicklingError" in x)
    total = answer(rig, books)
    return total != "50", f"50 units that were booked at 1 cent come to {total}"


main(scenario)
