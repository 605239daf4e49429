"""`tagwarden simulate` with a module in Python."""

import re
import shutil
import unittest

from rig import ROOT
from simulating import Simulating

UNSAVABLE = """
from dataclasses import dataclass
import tagwarden as tw

class Careless(tw.Federate):
    @dataclass
    class State:
        count: int = 0
    state: State
    tick = tw.Timer(period=tw.second)

    @tw.on(tick)
    def count(self):
        self.state.count = "many"
"""


class PythonTest(Simulating):
    def test_it_prints_what_tail_does_on_a_cluster(self):
        shutil.copy(ROOT / "examples" / "python" / "gatehouse.py", self.folder)
        file = shutil.copy(ROOT / "examples" / "python" / "federation.toml", self.folder)
        self.run_cluster(file, 1)
        lines = self.publish_to_gate([{"haulier": name, "kilograms": 7_500} for name in ("Ash", "Bö", "Ash")])
        real = [re.sub(',"cursor":"[^"]*"', "", line) for line in self.tail("cashier.bill", 3)]
        federation = (self.folder / "federation.toml").read_text()
        self.simulate(lines, "--for=10min", "--tail=cashier.bill", federation=federation)
        self.assertEqual(self.out.splitlines(), real)

    def test_a_state_that_no_node_could_save_ends_the_run(self):
        (self.folder / "careless.py").write_text(UNSAVABLE)
        federation = 'module = "careless.py"\nfederate.clerk.type = "Careless"'
        self.simulate([], "--for=5s", federation=federation, code=1)
        self.assertIn("clerk would be quarantined", self.err)


if __name__ == "__main__":
    unittest.main()
