"""One key twice in a dict: a port refuses it if the plan tells it to, and else the reader gets it all."""

import unittest

from local_cluster import cluster_of, first, tagwarden
from tagwarden import MessageRefused

LEDGER = """
import enum
from dataclasses import dataclass
import tagwarden as tw

class Kind(enum.Enum):
    UNKNOWN = 0

    @classmethod
    def _missing_(cls, value):
        return cls.UNKNOWN

@dataclass
class Fee:
    key: str
    value: int

@dataclass
class Visit:
    fees: %s

class Ledger(tw.Federate):
    visit = tw.Input(Visit)
    count = tw.Output(int)

    @tw.on(visit, writes=[count])
    def book(self, visit):
        self.count.set(len(visit.fees))
"""


class KeysTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(cluster_of("""
            module = "ledger.py"
            ingress.gate = {}
            federate.ledger.type = "Ledger"
            connect = [{ from = "gate", to = "ledger" }]"""))

    def run_and_edit(self, before, after):
        (self.cluster.folder / "ledger.py").write_text(LEDGER % before)
        with self.cluster.start() as client:
            self.assertTrue(client.stop().complete)
        self.cluster.wait()
        (self.cluster.folder / "ledger.py").write_text(LEDGER % after)

    def book_a_key_twice_after_a_change(self, before, after):
        self.run_and_edit(before, after)
        done = tagwarden("change", self.cluster.file, "--data", self.cluster.data)
        self.assertEqual(done.returncode, 0, done.stdout)
        return self.book("lift", "lift")

    def book(self, *keys):
        client = self.enterContext(self.cluster.start())
        with client.subscribe("ledger") as counts, client.publisher() as publisher:
            publisher.port("gate").publish({"fees": [{"key": key, "value": 5} for key in keys]})
            publisher.flush()
            return first(counts, 1)[0].value

    def test_a_dict_that_has_become_a_list_takes_it(self):
        self.assertEqual(self.book_a_key_twice_after_a_change("dict[str, int]", "list[Fee]"), 2)

    def test_a_list_that_has_become_a_dict_refuses_it(self):
        with self.assertRaisesRegex(MessageRefused, "one key twice"):
            self.book_a_key_twice_after_a_change("list[Fee]", "dict[str, int]")

    def test_a_dict_that_the_plan_lacks_gets_both_entries(self):
        self.run_and_edit("list[Fee]", "dict[str, int]")
        self.assertEqual(self.book("lift", "lift"), 2)

    def test_so_does_one_whose_enum_makes_two_keys_equal(self):
        (self.cluster.folder / "ledger.py").write_text(LEDGER % "dict[Kind, int]")
        self.assertEqual(self.book(7, 8), 2)


if __name__ == "__main__":
    unittest.main()
