"""A package like NumPy lies in app/vendor, and a comment is added after a crash. --control: in ../common."""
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
sys.path.insert(0, os.path.join(ROOT, "app", "vendor"))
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
PRICING = """
class Node: pass
from . import _fast
def cents():
    return {Node: 1}[_fast.Node]
"""
# As PyYAML's takes its classes.
EXTENSION = """
#include <Python.h>
static int run(PyObject *module) {
  PyObject *top = PyImport_ImportModuleLevel("pricing", PyModule_GetDict(module), NULL, NULL, 0);
  return top ? PyModule_AddObject(module, "Node", PyObject_GetAttrString(top, "Node")) : -1;
}
static PyModuleDef_Slot slots[] = {{Py_mod_exec, run}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_fast", 0, 0, 0, slots};
PyMODINIT_FUNC PyInit__fast(void) { return PyModuleDef_Init(&definition); }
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
    rig.write("app/road.py", MODULE)
    package = "common/pricing" if CONTROL else "app/vendor/pricing"
    rig.write(f"{package}/__init__.py", PRICING)
    build(rig, EXTENSION, f"{package}/_fast.so")
    rig.write("fed.toml", FILE)
    rig.create(1)
    books = rig.tail("--durable", "books")
    answer(rig, books)
    time.sleep(1)
    rig.ask("publish", "gate", input="1\n" * 50)
    time.sleep(0.15)
    rig.end(rig.nodes[0], 9)
    rig.write("app/road.py", MODULE + "# Edited.")
    node = rig.node(0)
    if until(lambda: "KeyError" in node.log(), 8):
        return True, "earlier code fails: " + next(x for x in node.log().splitlines() if "KeyError" in x)
    total = answer(rig, books)
    return total != "50", f"50 units that were booked at 1 cent come to {total}"


main(scenario)
