"""A pybind11 extension beside the module is rebuilt, after a crash. --control: only the module changes."""
import subprocess
import sysconfig
import time

from rig import CONTROL, Trouble, main, until

MODULE = """
from dataclasses import dataclass
import tagwarden as tw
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
EXTENSION = """
#include <pybind11/pybind11.h>
struct Rate {};
PYBIND11_MODULE(tariff, module) {
  pybind11::class_<Rate>(module, "Rate");
  module.attr("CENTS") = BUILD;
}
"""


def answer(rig, books):
    before = {str(each["tag"]) for each in books()}
    rig.ask("publish", "gate", "--timeout", "10s", input="0", check=False)
    fresh = until(lambda: [each for each in books() if str(each["tag"]) not in before], 25)
    return fresh and fresh[0]["value"]


def scenario(rig):
    rig.write("app/road.py", MODULE)
    rig.write("build/tariff.cpp", EXTENSION)
    builds = [subprocess.Popen(["g++", "-shared", "-fPIC", "-fvisibility=hidden", f"-DBUILD={n}",
                                "-I" + sysconfig.get_path("include"), "build/tariff.cpp", "-o", f"{n}.out"])
              for n in (1, 2)]
    for each in builds:
        each.wait()
    subprocess.run(["mv", "1.out", "app/tariff.so"], check=True)
    rig.write("fed.toml", FILE)
    rig.create(1)
    books = rig.tail("--durable", "books")
    answer(rig, books)
    time.sleep(1)
    rig.ask("publish", "gate", input="1\n" * 50)
    time.sleep(0.15)
    rig.end(rig.nodes[0], 9)
    if CONTROL:
        rig.write("app/road.py", MODULE + "# Edited.")
    else:
        subprocess.run(["mv", "2.out", "app/tariff.so"], check=True)
    rig.node(0)
    if total := answer(rig, books):
        return total != "50", f"50 units that were booked at 1 cent come to {total}"
    said = [line for line in rig.nodes[0].log().splitlines() if "already registered" in line]
    if not said:
        raise Trouble("no answer, for another reason")
    return True, f"no answer in 25 s: {said[0]}"


main(scenario)
