"""An outside package that its extension imports gets a new price, after a crash. --control: no extension."""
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
        self.state.cents += units * pricing.CENTS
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
#include <Python.h>
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_fast"};
PyMODINIT_FUNC PyInit__fast(void) {
  return PyImport_ImportModule("pricing") ? PyModuleDef_Init(&definition) : NULL;
}
"""


def build_extension(rig, folder):
    rig.write("fast.c", EXTENSION)
    subprocess.run(["gcc", "-shared", "-fPIC", "-I" + sysconfig.get_path("include"), "fast.c", "-o",
                    f"{folder}/_fast.so"], check=True)


def answer(rig, books):
    before = {str(each["tag"]) for each in books()}
    rig.ask("publish", "gate", input="0")
    fresh = until(lambda: [each for each in books() if str(each["tag"]) not in before], 25)
    if not fresh:
        raise Trouble("no answer: " + rig.ask("status", check=False).stdout[-600:])
    return fresh[0]["value"]


def scenario(rig):
    rig.write("app/road.py", MODULE)
    rig.write("common/pricing/__init__.py", "CENTS = 1")
    if not CONTROL:
        build_extension(rig, "common/pricing")
    rig.write("fed.toml", FILE)
    rig.create(1)
    books = rig.tail("--durable", "books")
    answer(rig, books)
    time.sleep(1)
    rig.ask("publish", "gate", input="1\n" * 50)
    time.sleep(0.15)
    rig.end(rig.nodes[0], 9)
    rig.write("common/pricing/__init__.py", "CENTS = 1000")
    rig.node(0)
    total = answer(rig, books)
    return total != "50", f"50 units that were booked at 1 cent come to {total}"


main(scenario)
