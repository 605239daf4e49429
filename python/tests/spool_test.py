import unittest
from dataclasses import dataclass

import tagwarden as tw
from local_cluster import cluster_of, first, wait_for

FEDERATION = """
module = "office.py"
ingress.moves = { tags = "client" }
federate.office = { type = "Office", complete = true }
connect = [{ from = "moves", to = "office.moves" }]
"""

OFFICE = """
from dataclasses import dataclass
import tagwarden as tw

@dataclass
class Move:
    box: str
    first_tag: tw.Duration | None = None

class Office(tw.Federate):
    moves = tw.Input(Move)
    line = tw.Output(str)

    @tw.on(moves, writes=[line])
    def bill(self, move):
        self.line.set(move.box if move.first_tag is None else f"{move.box}, corrected")
"""


@dataclass
class Move:
    box: str
    first_tag: tw.Duration | None = None


class SpoolTest(unittest.TestCase):
    def test_moves_outlast_their_spool_and_one_from_before_a_sign_on_is_a_correction(self):
        cluster = self.enterContext(cluster_of(FEDERATION))
        (cluster.folder / "office.py").write_text(OFFICE)
        client = self.enterContext(cluster.start())
        lines = client.subscribe("office")
        wait_for("the origin", lambda: client.now() > 0)

        def open_spool():
            return tw.Spool(cluster.folder / "spool", "moves", Move, cluster=cluster.data / "cluster.toml")

        with open_spool() as spool:
            self.assertRaisesRegex(tw.ClientError, "in use", open_spool)
            self.assertRaises(TypeError, spool.publish_many, [Move("never"), Move(7)])
            self.assertEqual(spool.publish_many([Move("a"), Move("b")]), 2)
        with open_spool() as spool:
            self.assertEqual(spool.taken, 2)
            spool.sign_off()
            spool.flush()
            spool.publish(Move("c"))
            spool.flush()
            self.assertEqual(spool.unsaved, 0)
        self.assertEqual([got.value for got in first(lines, 3)], ["a", "b", "c, corrected"])


if __name__ == "__main__":
    unittest.main()
