"""A recovery makes no Python step again, so nothing that changes after a crash can alter what was done."""

import shutil
import subprocess
import sysconfig
import textwrap
import unittest

from local_cluster import BUILD, cluster_of, first, installed

FILE = """
module = "app/road.py"
ingress.gate = {}
federate.road.type = "Road"
connect = [{ from = "gate", to = "road" }]
"""
MODULE = """
import importlib.util, os, pathlib, pickle, pkgutil, runpy, sys
import tagwarden as tw
HERE = pathlib.Path(__file__).parent
sys.path[:0] = [str(HERE / "lib"), str(HERE / "vendor")]
{top}

class Road(tw.Federate):
    units = tw.Input(int)
    total = tw.Output(int)
    state: int

    def initial(self):
        return 0

    @tw.on(units, writes=[total])
    def book(self, units):
        self.state += units * {cents}
        self.total.set(0 if units else self.state)  # So a booking's message does not show its price.
"""
EXTENSION = """
#include <Python.h>
int rate(void);
static PyObject *taken;
static PyObject *cents(PyObject *module, PyObject *given) { return PyLong_FromLong(%s); }
static PyObject *take(PyObject *module, const char *from, const char *name) {
  PyObject *found = PyImport_ImportModuleLevel(from, PyModule_GetDict(module), NULL, NULL, 0);
  return found ? PyObject_GetAttrString(found, name) : NULL;
}
static int run(PyObject *module) { %s; return PyErr_Occurred() ? -1 : 0; }
static PyMethodDef methods[] = {{"cents", cents, METH_O}, {0}};
static PyModuleDef_Slot slots[] = {{Py_mod_exec, run}, {0}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "%s", 0, 0, methods, slots};
PyMODINIT_FUNC PyInit_%s(void) { return PyModuleDef_Init(&definition); }
"""
BOOKINGS = 50


class RecoveryTest(unittest.TestCase):
    def create(self, top, cents, files):
        self.cluster = self.enterContext(cluster_of(FILE))
        self.folder = self.cluster.folder
        self.module = MODULE.format(top=textwrap.dedent(top), cents=cents)
        self.write({"app/road.py": self.module} | files)

    def write(self, files):
        self.cluster.write(files)

    def start(self):
        app = self.folder / "app"
        self.cluster.declare(*(str(each.relative_to(app)) for each in app.rglob("*")
                               if each.is_file() and each.name != "road.py"))
        return self.cluster.start()

    def compile(self, file, source, *options):
        subprocess.run(["cc", "-shared", "-fPIC", "-I" + sysconfig.get_path("include"), "-o", file,
                        "-xc", "-", "-xnone", *options], input=source, text=True, cwd=self.folder, check=True)

    def add_extension(self, file, cents, at_import="", *options):
        name = file.rpartition("/")[2]
        self.compile(f"{file}.so", EXTENSION % (cents, at_import, name, name), *options)

    def send(self, client, units):
        with client.subscribe("road") as totals, client.publisher() as publisher:
            publisher.port("gate").publish_many(units)
            publisher.flush()
            return first(totals, len(units))[-1].value

    def book_and_crash(self):
        with self.start() as client:
            self.send(client, [1] * BOOKINGS)
            self.cluster.crash()

    def expect_the_bookings_to_stand(self, new_cents, edits=True):
        if edits:
            self.write({"app/road.py": self.module + "# Edited."})
        with self.start() as client:
            self.assertEqual(self.send(client, [0]), BOOKINGS)
            self.assertEqual(self.send(client, [1, 0]), BOOKINGS + new_cents)

    def test_a_file_that_a_library_takes_from_sys_modules_changes(self):
        self.create("import finder, tariff", "finder.find('tariff').CENTS",
                    {"app/lib/tariff.py": "CENTS = 1"})
        self.enterContext(installed({"finder.py": "import sys\ndef find(name): return sys.modules[name]"}))
        self.book_and_crash()
        self.write({"app/lib/tariff.py": "CENTS = 1000"})
        self.expect_the_bookings_to_stand(1000)

    def test_a_file_that_is_run_by_its_path_changes(self):
        self.create("CENTS = runpy.run_path(str(HERE / 'lib/tariff.py'))['CENTS']", "CENTS",
                    {"app/lib/tariff.py": "CENTS = 1"})
        self.book_and_crash()
        self.write({"app/lib/tariff.py": "CENTS = 1000"})
        self.expect_the_bookings_to_stand(1000, edits=False)

    def test_a_listed_rule_is_renamed(self):
        self.create("CENTS = sum(runpy.run_path(str(each))['CENTS'] for each in HERE.glob('rule_*.py'))",
                    "CENTS", {"app/rule_toll.py": "CENTS = 1"})
        self.book_and_crash()
        (self.folder / "app/rule_toll.py").rename(self.folder / "app/rule_levy.py")
        self.expect_the_bookings_to_stand(1)

    def test_a_plugin_that_a_handler_lists_is_removed(self):
        top = """
            def cents():
                return sum(importlib.import_module(each.name).CENTS
                           for each in pkgutil.iter_modules([sys.path[0]]))
            cents()"""
        self.create(top, "cents()", {"app/lib/toll.py": "CENTS = 1"})
        self.book_and_crash()
        (self.folder / "app/lib/toll.py").unlink()
        self.expect_the_bookings_to_stand(0)

    def test_a_handler_pickles_a_class_of_a_file_that_was_run_by_its_path(self):
        top = """
            spec = importlib.util.spec_from_file_location("levy", HERE / "levy.py")
            levy = sys.modules["levy"] = importlib.util.module_from_spec(spec)
            spec.loader.exec_module(levy)"""
        self.create(top, "pickle.loads(pickle.dumps(levy.Rate())).cents",
                    {"app/levy.py": "class Rate: cents = 1"})
        self.book_and_crash()
        self.expect_the_bookings_to_stand(1)

    def create_with_package(self, package, text, top="", cents="pricing.cents()", files={}):
        """Its extension imports it by name, as NumPy's do, and holds on to its class `Node`."""
        self.write_package = lambda text: self.write(
            {f"{package}/__init__.py": "class Node: pass\nfrom . import fast\n" + textwrap.dedent(text)})
        self.create(f"import pricing\n{top}", cents, files)
        self.write_package(text)
        self.add_extension(f"{package}/fast", "given == taken ? 1 : 1000",
                           'taken = take(module, "pricing", "Node")')

    def test_a_package_that_its_extension_imports_changes(self):
        self.create_with_package("app/lib/pricing", "def cents(): return 1")
        self.book_and_crash()
        self.write_package("def cents(): return 1000")
        self.expect_the_bookings_to_stand(1000)

    def test_such_a_package_shares_an_enum_with_the_module(self):
        self.create_with_package(
            "app/lib/pricing",
            "from kinds import Kind\ndef cents(kind): return 1 if kind is Kind.DRY else 1000",
            "from kinds import Kind", "pricing.cents(Kind.DRY)",
            {"app/lib/kinds.py": "import enum\nKind = enum.Enum('Kind', 'DRY')"})
        self.book_and_crash()
        self.expect_the_bookings_to_stand(1)

    def test_such_a_package_imports_a_plain_file_in_a_function(self):
        self.create_with_package("app/lib/pricing",
                                 "def cents():\n    import tariff\n    return tariff.CENTS",
                                 files={"app/lib/tariff.py": "CENTS = 1"})
        self.book_and_crash()
        self.expect_the_bookings_to_stand(1)

    def test_such_a_package_lies_in_the_modules_folder(self):
        self.create_with_package("app/vendor/pricing", "def cents(): return fast.cents(Node)")
        self.book_and_crash()
        self.expect_the_bookings_to_stand(1)

    def test_an_extension_imports_its_neighbour(self):
        self.create("import kinds, rates", "rates.cents(kinds.DRY)", {"app/lib/notes.txt": ""})
        self.add_extension("app/lib/kinds", "0", 'PyModule_AddObject(module, "DRY", PyList_New(0))')
        self.add_extension("app/lib/rates", "given == taken ? 1 : 1000",
                           'taken = take(module, "kinds", "DRY")')
        self.book_and_crash()
        self.expect_the_bookings_to_stand(1)

    def test_a_library_that_an_extension_links_is_rebuilt(self):
        self.create("import pricing", "pricing.cents(0)",
                    {"app/lib/pricing/__init__.py": "from .fast import *"})
        library, soname = "app/lib/pricing/librate.so", "-Wl,-soname,librate.so"
        self.compile(library, "int rate(void) { return 1; }", soname)
        self.add_extension("app/lib/pricing/fast", "rate()", "", library, "-Wl,-rpath,$ORIGIN")
        self.book_and_crash()
        self.compile(library, "int rate(void) { return 1000; }", soname)
        self.expect_the_bookings_to_stand(1000, edits=False)

    def test_an_extension_that_registers_classes_is_rebuilt(self):
        self.create("import gauge", "gauge.Gauge().mm // 1435", {})
        built = shutil.copy(BUILD / "python/tests/gauge.so", self.folder / "app")
        self.book_and_crash()
        with open(built, "ab") as file:
            file.write(b"another build")
        self.expect_the_bookings_to_stand(1)

    def test_a_file_is_added_to_a_package(self):
        self.create("from common import tariff", "tariff.CENTS",
                    {"app/lib/common/__init__.py": "", "app/lib/common/tariff.py": "CENTS = 1"})
        self.book_and_crash()
        self.write({"app/lib/common/scratch.py": "print(1)"})
        self.expect_the_bookings_to_stand(1, edits=False)

    def test_code_that_would_crash_as_it_starts_is_not_run_once_it_is_mended(self):
        self.create("", "1", {})
        self.write({"app/road.py": self.module.replace(
            "return 0", "return os.abort() if os.path.exists('FOLDER/damaged') else 0")})
        self.book_and_crash()
        self.write({"app/road.py": self.module + "# Edited."})
        with self.start() as client:
            self.send(client, [0])
            self.cluster.crash()
        self.write({"damaged": ""})
        self.expect_the_bookings_to_stand(1)
        self.assertNotIn("was stopped at", self.cluster.log.read_text())


if __name__ == "__main__":
    unittest.main()
