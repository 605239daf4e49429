"""An extension's library, in its package, gets a new price after a crash. --control: only a comment."""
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
module = "app/road.py"
ingress.gate = {}
federate.road.type = "Road"
subscriber.books.from = "road.answer"
connect = [{ from = "gate", to = "road.ask" }]
"""
EXTENSION = """
#include <Python.h>
int rate(void);
static PyObject *cents(PyObject *module, PyObject *none) { return PyLong_FromLong(rate()); }
static PyMethodDef methods[] = {{"cents", cents, METH_NOARGS}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_fast", 0, 0, methods};
PyMODINIT_FUNC PyInit__fast(void) { return PyModuleDef_Init(&definition); }
"""
LIBRARY = "common/pricing/librate.so"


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
    rig.write("app/road.py", MODULE)
    rig.write("common/pricing/__init__.py", "from ._fast import cents")
    build(rig, "int rate(void) { return 1; }", LIBRARY, "-Wl,-soname,librate.so")
    build(rig, EXTENSION, "common/pricing/_fast.so", LIBRARY, "-Wl,-rpath,$ORIGIN")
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
        build(rig, "int rate(void) { return 1000; }", LIBRARY, "-Wl,-soname,librate.so")
    rig.node(0)
    total = answer(rig, books)
    return total != "50", f"50 units that were booked at 1 cent come to {total}"


main(scenario)
