import unittest

import tagwarden as tw
from local_cluster import cluster_of, first

FEDERATION = """
module = "office.py"
ingress.moves = { tags = "client" }
federate.office = { type = "Office", complete = true }
connect = [{ from = "moves", to = "office.moves" }, { from = "moves.presence", to = "office.presence" }]
"""

OFFICE = """
import tagwarden as tw

class Office(tw.Federate):
    moves = tw.Input(int)
    presence = tw.Input(tw.Presence)
    line = tw.Output(str)

    @tw.on(moves, writes=[line])
    def bill(self, move):
        self.line.set(f"move {move}")

    @tw.on(presence, writes=[line])
    def note(self, presence):
        self.line.set(presence.sign.name)
"""


class SigningTest(unittest.TestCase):
    def test_a_python_federate_sees_a_python_client_sign_off_and_on(self):
        cluster = self.enterContext(cluster_of(FEDERATION))
        (cluster.folder / "office.py").write_text(OFFICE)
        client = self.enterContext(cluster.start())
        lines = client.subscribe("office")
        with client.publisher(skip_refused=True) as publisher:
            moves = publisher.port("moves", int)
            moves.publish(1, tw.Tag(1))
            moves.sign_off()
            refused = moves.publish(2, tw.Tag(2))
            tag = publisher.sign_on([moves])
            moves.publish(3, tag)
            publisher.wait_saved(moves.sign_off(tw.Sign.LEFT))
            self.assertEqual([refusal.number for refusal in publisher.take_refusals()], [refused])
        self.assertEqual([got.value for got in first(lines, 5)], ["move 1", "PARKED", "ON", "move 3", "LEFT"])


if __name__ == "__main__":
    unittest.main()
