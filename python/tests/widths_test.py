"""A state that was sized by a port's len() follows a change of that width, or the change is refused."""

import unittest

from local_cluster import cluster_of, first, tagwarden

FILE = """
module = "ledger.py"
ingress.gate.count = %d
federate.ledger = { type = "Ledger", maxwait = "10ms" }
connect = [{ from = "gate", to = "ledger" }]
"""
LEDGER = """
from dataclasses import dataclass
import tagwarden as tw

@dataclass
class Books:
    balances: list[int]

class Ledger(tw.Federate):
    state: Books
    fees = tw.WideInput(int)
    balances = tw.Output(list[int])

    def initial(self):
        return Books([0] * len(self.fees))

    @tw.on(fees, writes=[balances])
    def book(self, fee):
        self.state.balances[self.slot] += fee
        self.balances.set(self.state.balances)
"""
HOOK = """
    def follow_widths(self):
        self.state.balances += [0] * (len(self.fees) - len(self.state.balances))
"""


class WidthsTest(unittest.TestCase):
    def book(self, cluster, gate, fee):
        with cluster.start() as client:
            with client.subscribe("ledger") as balances, client.publisher() as publisher:
                publisher.port(gate).publish(fee)
                publisher.flush()
                booked = list(first(balances, 1)[0].value)
            self.assertTrue(client.stop().complete)
        cluster.wait()
        return booked

    def test_a_wider_port_needs_the_hook(self):
        cluster = self.enterContext(cluster_of(FILE % 2))
        (cluster.folder / "ledger.py").write_text(LEDGER)
        self.assertEqual(self.book(cluster, "gate[1]", 5), [0, 5])

        cluster.file.write_text(FILE % 3)
        refused = tagwarden("change", cluster.file, "--data", cluster.data)
        self.assertNotEqual(refused.returncode, 0, refused.stdout)
        self.assertIn("the width of fees goes from 2 to 3", refused.stdout)

        (cluster.folder / "ledger.py").write_text(LEDGER + HOOK)
        done = tagwarden("change", cluster.file, "--data", cluster.data)
        self.assertEqual(done.returncode, 0, done.stdout)
        self.assertEqual(self.book(cluster, "gate[2]", 7), [0, 5, 7])


if __name__ == "__main__":
    unittest.main()
