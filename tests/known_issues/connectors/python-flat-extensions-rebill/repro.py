"""One extension imports its neighbour, and a comment is added after a crash. --control: no comment."""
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
from kinds import DRY
from rates import cents

class Road(tw.Federate):
    ask = tw.Input(int)
    answer = tw.Output(str)

    @dataclass
    class State:
        cents: int = 0

    state: State

    @tw.on(ask, writes=[answer])
    def book(self, units):
        self.state.cents += units * cents(DRY)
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
KINDS = """
#include <Python.h>
static int run(PyObject *module) { return PyModule_AddObject(module, "DRY", PyList_New(0)); }
static PyModuleDef_Slot slots[] = {{Py_mod_exec, run}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "kinds", 0, 0, 0, slots};
PyMODINIT_FUNC PyInit_kinds(void) { return PyModuleDef_Init(&definition); }
"""
# What Cython makes of `from kinds import DRY`.
RATES = """
#include <Python.h>
static PyObject *dry;
static PyObject *cents(PyObject *module, PyObject *kind) { return PyLong_FromLong(kind == dry ? 1 : 1000); }
static int run(PyObject *module) {
  PyObject *kinds = PyImport_ImportModuleLevel("kinds", PyModule_GetDict(module), NULL,
                                               Py_BuildValue("[s]", "DRY"), 0);
  return kinds && (dry = PyObject_GetAttrString(kinds, "DRY")) ? 0 : -1;
}
static PyMethodDef methods[] = {{"cents", cents, METH_O}, {0}};
static PyModuleDef_Slot slots[] = {{Py_mod_exec, run}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "rates", 0, 0, methods, slots};
PyMODINIT_FUNC PyInit_rates(void) { return PyModuleDef_Init(&definition); }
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
    rig.write("common/notes.txt", "")
    build(rig, KINDS, "common/kinds.so")
    build(rig, RATES, "common/rates.so")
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
    rig.node(0)
    total = answer(rig, books)
    return total != "50", f"50 units that were booked at 1 cent come to {total}"


main(scenario)
