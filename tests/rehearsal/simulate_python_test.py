"""`tagwarden simulate` with a module in Python."""

import re
import shutil
import sys
import unittest

from rig import BUILD, ROOT, TAGWARDEN
from simulating import Simulating

sys.path.insert(0, str(BUILD / "lib" / "python3" / "dist-packages"))
import tagwarden as tw  # noqa: E402
from tagwarden.testing import Simulation, SimulationError  # noqa: E402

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

    def test_a_unit_test_feeds_a_python_federate(self):
        with Simulation(ROOT / "examples" / "python" / "federation.toml", program=TAGWARDEN) as run:
            run.send("gate", {"haulier": "Bö\n", "kilograms": 1_000})
            self.assertRaisesRegex(SimulationError, "kilograms", run.send, "gate", {"haulier": "Ash"})
            self.assertTrue(run.run_to(tw.second))
            self.assertEqual(run.outputs("cashier.bill"),
                             [(tw.Tag(0), {"haulier": "Bö\n", "cents": 40, "owed": 40})])
            self.assertEqual(run.state("cashier"), {"owed": {"Bö\n": 40}, "changed": False})

    def test_a_unit_test_rehearses_seats_lateness_and_failures(self):
        self.assertRaisesRegex(SimulationError, "missing.toml", Simulation, "missing.toml", program=TAGWARDEN)
        with Simulation(ROOT / "tests" / "rehearsal" / "depot.toml", program=TAGWARDEN) as run:
            seat = run.take_seat("bus", "Ann")
            run.send(seat.name_of("fare"), 7, seat.first_tag)
            run.run_to(500 * tw.ms)
            self.assertEqual(run.state(seat.name_of("purse")), {"total": 7})
            run.send("meter", 3, tag=0)
            run.advance("meter", tw.second)
            run.sign_off("meter", tw.Sign.PARKED)
            run.run_to(tw.second)
            run.send("meter", 4, run.sign_on("meter"))
            run.advance("meter", tw.never)
            run.run_to(2 * tw.second)
            self.assertEqual([seen.value for seen in run.outputs("watcher.seen")],
                             ["timed out", "absent", "absent"])
            self.assertEqual(run.outputs("watcher.corrected"), [(tw.Tag(500 * tw.ms), 3)])
            run.send("gate", 66)
            for _ in range(2):
                self.assertRaisesRegex(SimulationError, "has ended", run.run_to, 3 * tw.second)


if __name__ == "__main__":
    unittest.main()
