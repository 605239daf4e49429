"""Two modules each have a `pricing`, and the second's has an extension. --control: neither has."""
import os
import subprocess
import sysconfig
import time

from rig import CONTROL, Trouble, main, until

MODULE = """
from dataclasses import dataclass
import tagwarden as tw
import os, sys
ROOT = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))
sys.path.insert(0, os.path.join(ROOT, "common"))
import pricing

class Road(tw.Federate):
    ask = tw.Input(int)
    answer = tw.Output(str)

    @dataclass
    class State:
        cents: int = 0

    state: State

    @tw.on(ask, writes=[answer])
    def book(self, units):
        self.state.cents += units * pricing.cents()
        if not units:
            self.answer.set(str(self.state.cents))
"""
FILE = """
module = ["rail/app/rail.py", "road/app/road.py"]
ingress.gate = {}
federate.road.type = "Road"
subscriber.books.from = "road.answer"
connect = [{ from = "gate", to = "road.ask" }]
"""
EXTENSION = """
#include <Python.h>
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_fast"};
PyMODINIT_FUNC PyInit__fast(void) {
  return PyImport_ImportModule("pricing") ? PyModuleDef_Init(&definition) : NULL;
}
"""


def build(rig, source, file, *more):
    rig.write("source.c", source)
    subprocess.run(["gcc", "-shared", "-fPIC", "-I" + sysconfig.get_path("include"), "source.c", "-o",
                    "built.out", *more], check=True)
    os.replace("built.out", file)


def answer(rig, books):
    before = {str(each["tag"]) for each in books()}
    rig.ask("publish", "gate", input="0")
    fresh = until(lambda: [each for each in books() if str(each["tag"]) not in before], 25)
    if not fresh:
        raise Trouble("no answer: " + rig.ask("status", check=False).stdout[-600:])
    return fresh[0]["value"]


def scenario(rig):
    rig.write("rail/app/rail.py", MODULE.replace("Road", "Rail"))
    rig.write("rail/common/pricing/__init__.py", "def cents(): return 1000")
    rig.write("road/app/road.py", MODULE)
    rig.write("road/common/pricing/__init__.py", "def cents(): return 1")
    if not CONTROL:
        build(rig, EXTENSION, "road/common/pricing/_fast.so")
    rig.write("fed.toml", FILE)
    rig.create(1)
    books = rig.tail("--durable", "books")
    answer(rig, books)
    time.sleep(1)
    rig.ask("publish", "gate", input="1\n" * 50)
    time.sleep(0.15)
    total = answer(rig, books)
    return total != "50", f"50 units that were booked at 1 cent come to {total}"


main(scenario)
