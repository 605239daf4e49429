import unittest

from federates import Charge
from local_cluster import MODULES, cluster_of, first

FEDERATION = MODULES + """
ingress.gate.count = 8
federate.rogue = { type = "Rogue", count = 8, time_limit = "700ms", params.cure = "FOLDER/cure" }
together = [{ federates = ["gate", "rogue"] }]
connect = [{ from = "gate", to = "rogue.charge" }]
"""


class QuarantineTest(unittest.TestCase):
    def offend(self, offences, *options):
        """Rogue n commits the nth offence. The last rogue is a bystander."""
        self.cluster = self.enterContext(cluster_of(FEDERATION))
        self.client = self.enterContext(self.cluster.start(*options))
        self.gates = self.client.publisher().ports("gate", Charge)
        bystander = self.client.subscribe("rogue[7].amount")
        for number, offence in enumerate(offences):
            self.gates[number].publish(Charge(1, offence))
            self.gates[7].publish(Charge(number))
        self.assertEqual([got.value for got in first(bystander, len(offences))], list(range(len(offences))))
        reasons = self.cluster.quarantined(self.client, len(offences))
        self.assertEqual(len(reasons), len(offences), reasons)
        for number, expected in enumerate(offences.values()):
            self.assertRegex(reasons[f"rogue[{number}]"], "(?s)" + expected)

    def test_an_exception_shows_its_traceback_and_a_release_loses_nothing(self):
        self.offend({"divide": r'module.py", line \d+, in obey.*in divide.*ZeroDivisionError',
                     "leave": "SystemExit", "write_twice": "Rogue.amount was written twice",
                     "write_undeclared": "Rogue.other is not in this reaction's writes",
                     "remember": "self.secret would not be saved"})
        amounts = self.client.subscribe("rogue[0].amount")
        self.gates[0].publish(Charge(2))
        (self.cluster.folder / "cure").touch()
        self.assertEqual(self.client.release("rogue[0]"), ["rogue[0]"])
        self.assertEqual([got.value for got in first(amounts, 2)], [1, 2])

    def test_an_endless_loop_ends_without_a_restart(self):
        self.offend({"spin": "time_limit.*in spin.*in obey", "swallow": "time_limit"}, "--nodes=3")
        self.assertNotIn("was stopped at", self.cluster.log.read_text())

    def test_a_call_that_heeds_no_exception_is_abandoned(self):
        self.offend({"spin_in_c": "ran for longer.*in spin_in_c.*in obey"})

    def test_a_blocked_call_is_abandoned(self):
        self.offend({"sleep": "blocked for longer.*in sleep"})

    def test_a_crash_takes_down_no_copy(self):
        self.offend({"crash": "bad address.*in crash"}, "--nodes=3")


if __name__ == "__main__":
    unittest.main()
