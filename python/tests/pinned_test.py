import shutil
import subprocess
import sysconfig
import unittest

from local_cluster import cluster_of, first

MODULE = """
import tagwarden as tw

class Pricer(tw.Federate):
    asked = tw.Input(int)
    price = tw.Output(int)

    @tw.on(asked, writes=[price])
    def answer(self, number):
        import fees, tariff.heavy.rates
        from customs import duty
        self.price.set(number * (fees.FEE + tariff.heavy.rates.RATE + duty.DUTY))
"""
FEDERATION = """
module = "pricer.py"
ingress.gate = {}
federate.pricer.type = "Pricer"
connect = [{ from = "gate", to = "pricer" }]
"""
FILES = {"pricer.py": MODULE, "fees.py": "FEE = 1", "tariff/heavy/rates.py": "RATE = 10",
         "customs/__init__.py": "from . import duty", "customs/duty.py": "DUTY = 100"}
EXTENSION = """
#include <Python.h>
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "fees"};
PyMODINIT_FUNC PyInit_fees() {
  PyObject* module = PyModule_Create(&definition);
  PyModule_AddIntConstant(module, "FEE", FEE);
  return module;
}
"""


class PinnedTest(unittest.TestCase):
    """The files change between a node's start and the first step, which imports them."""

    def setUp(self):
        self.cluster = self.enterContext(cluster_of(FEDERATION))
        self.write(FILES)

    def write(self, files):
        for name, text in files.items():
            (self.cluster.folder / name).parent.mkdir(parents=True, exist_ok=True)
            (self.cluster.folder / name).write_text(text)

    def build_extension(self, fee):
        subprocess.run(["c++", "-xc++", "-", "-shared", "-fPIC", f"-DFEE={fee}", "-I",
                        sysconfig.get_path("include"), "-o", self.cluster.folder / "fees.so"],
                       input=EXTENSION, text=True, check=True)

    def price_after(self, change):
        client = self.enterContext(self.cluster.start())
        prices = client.subscribe("pricer", from_start=True)
        change()
        with client.publisher() as publisher:
            publisher.port("gate").publish(1)
        return first(prices, 1)[0].value

    def test_a_late_import_gets_what_the_node_was_started_with(self):
        files = {"fees.py": "FEE = 2", "tariff/heavy/rates.py": "RATE = 20", "customs/duty.py": "DUTY = 200"}
        self.assertEqual(self.price_after(lambda: self.write(files)), 111)

    def test_a_new_package_does_not_hide_it(self):
        files = {"fees/__init__.py": "FEE = 2", "tariff/heavy/__init__.py": "import fees; fees.FEE = 3"}
        self.assertEqual(self.price_after(lambda: self.write(files)), 111)

    def test_the_files_may_be_gone(self):
        def remove():
            (self.cluster.folder / "fees.py").unlink()
            for package in "tariff", "customs":
                shutil.rmtree(self.cluster.folder / package)
        self.assertEqual(self.price_after(remove), 111)

    def test_an_extension_that_has_been_replaced(self):
        self.build_extension(5)
        self.assertEqual(self.price_after(lambda: self.build_extension(6)), 115)

    def test_an_extension_that_is_unchanged(self):
        self.build_extension(5)
        self.assertEqual(self.price_after(lambda: None), 115)


if __name__ == "__main__":
    unittest.main()
