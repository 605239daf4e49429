"""A port refuses one key twice for just as long as its reader takes a dict."""

import unittest

from local_cluster import cluster_of, first, tagwarden
from tagwarden import MessageRefused

LEDGER = """
from dataclasses import dataclass
import tagwarden as tw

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

    def book_a_key_twice_after_a_change(self, before, after):
        (self.cluster.folder / "ledger.py").write_text(LEDGER % before)
        with self.cluster.start() as client:
            self.assertTrue(client.stop().complete)
        self.cluster.wait()
        (self.cluster.folder / "ledger.py").write_text(LEDGER % after)
        done = tagwarden("change", self.cluster.file, "--data", self.cluster.data)
        self.assertEqual(done.returncode, 0, done.stdout)
        client = self.enterContext(self.cluster.start())
        with client.subscribe("ledger") as counts, client.publisher() as publisher:
            publisher.port("gate").publish({"fees": [{"key": "lift", "value": 5}] * 2})
            publisher.flush()
            return first(counts, 1)[0].value

    def test_a_dict_that_has_become_a_list_takes_it(self):
        self.assertEqual(self.book_a_key_twice_after_a_change("dict[str, int]", "list[Fee]"), 2)

    def test_a_list_that_has_become_a_dict_refuses_it(self):
        with self.assertRaisesRegex(MessageRefused, "one key twice"):
            self.book_a_key_twice_after_a_change("list[Fee]", "dict[str, int]")


if __name__ == "__main__":
    unittest.main()
