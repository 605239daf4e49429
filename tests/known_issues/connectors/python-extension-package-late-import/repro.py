"""A function of an outside package imports a file beside that. --control: the package has no extension."""
import subprocess
import sysconfig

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
PRICING = """
def cents():
    import tariff
    return tariff.CENTS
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


def scenario(rig):
    rig.write("app/road.py", MODULE)
    rig.write("common/tariff.py", "CENTS = 1")
    rig.write("common/pricing/__init__.py", PRICING)
    if not CONTROL:
        build_extension(rig, "common/pricing")
    rig.write("fed.toml", FILE)
    rig.create(1)
    books = rig.tail("--durable", "books")
    rig.ask("publish", "gate", input="50\n0\n")

    def refusals():
        return [line for line in rig.nodes[0].log().splitlines() if "was not read" in line]

    until(lambda: books() or refusals(), 25, "an answer or a quarantine")
    if books():
        return books()[0]["value"] != "50", f"50 units come to {books()[0]['value']}"
    if "quarantined" not in rig.nodes[0].log():
        raise Trouble("neither an answer nor a quarantine")
    return True, "quarantined: " + refusals()[0].strip()


main(scenario)
