import enum
import unittest
from dataclasses import dataclass

import tagwarden as tw
from local_cluster import cluster_of, first, tagwarden, wait_for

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


KIND = """
import enum

class Kind(enum.Enum):
    lift = 0
    drop = 1
"""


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

    def test_the_file_keeps_the_names_of_an_enum_and_each_move_its_meaning(self):
        cluster = self.enterContext(cluster_of(FEDERATION))
        office = OFFICE.replace("box: str", "box: Kind").replace("move.box", "move.box.name")
        (cluster.folder / "office.py").write_text(KIND + office)
        lines = self.enterContext(cluster.start()).subscribe("office")
        file, nodes = cluster.folder / "spool", cluster.data / "cluster.toml"

        def publish(name, timeout):
            (cluster.folder / "line").write_text(f'{{"box": "{name}"}}')
            return tagwarden("publish", "moves", "--spool", file, "--input", cluster.folder / "line",
                             "--cluster", nodes, "--timeout", timeout).returncode

        self.assertEqual(publish("drop", "90s"), 0)
        self.assertRegex(first(lines, 1)[0].value, "^drop")
        self.assertEqual(publish("toss", "90s"), 1)
        cluster.crash()
        self.assertEqual(publish("lift", "100ms"), 2)

        class Swapped(enum.Enum):
            drop = 0
            lift = 1

        @dataclass
        class Other:
            box: Swapped
            first_tag: tw.Duration | None = None

        with tw.Spool(file, "moves", Other, cluster=nodes) as spool:
            spool.publish(Other(Swapped.drop))
        with cluster.start() as client:
            self.assertTrue(client.stop().complete)
        cluster.wait()
        (cluster.folder / "office.py").write_text(KIND.replace("lift = 0", "scrap = 0; lift = 2") + office)
        done = tagwarden("change", cluster.file, "--data", cluster.data, "--apply-to-backlog=office")
        self.assertEqual(done.returncode, 0, done.stdout)
        lines = self.enterContext(cluster.start()).subscribe("office")
        self.assertEqual(publish("scrap", "90s"), 0)
        self.assertEqual([got.value.split(",")[0] for got in first(lines, 3)], ["lift", "drop", "scrap"])


if __name__ == "__main__":
    unittest.main()
