import unittest

import tagwarden as tw
from local_cluster import cluster_of, first, wait_for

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

POOL = """
module = "shift.py"
ingress.moves = { count = 1 }
federate.shift = { type = "Shift", count = 1 }
connect = [{ from = "moves", to = "shift" }]
pool.crew.federates = ["moves", "shift"]
"""

SHIFT = """
from dataclasses import dataclass
import tagwarden as tw

class Shift(tw.Federate):
    @dataclass
    class State:
        total: int = 0

    moves = tw.Input(int)
    total = tw.Output(int)

    @tw.on(moves, writes=[total])
    def add(self, move):
        self.state.total += move
        self.total.set(self.state.total)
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

    def test_each_holder_of_a_python_seat_starts_afresh_also_after_a_failover(self):
        cluster = self.enterContext(cluster_of(POOL))
        (cluster.folder / "shift.py").write_text(SHIFT)
        client = self.enterContext(cluster.start("--nodes=3"))

        def has_a_free_seat():
            return any(pool["free"] for shard in client.status()["shards"] for pool in shard.get("pools", []))

        for holder, fails_over in ("AGV-1", False), ("AGV-2", True):
            wait_for("a free seat", has_a_free_seat)
            with client.publisher() as publisher:
                seat = publisher.take_seat("crew", holder)
                self.assertRaises(tw.PoolFull, publisher.take_seat, "crew", "another")
                if fails_over:
                    cluster.kill(cluster.python_leader(client))
                totals = client.subscribe("shift.total", of=int, seat=seat, from_start=True)
                moves = publisher.port(seat.name_of("moves"), int)
                moves.publish_many([1, 2])
                self.assertEqual([got.value for got in first(totals, 2)], [1, 3])
                moves.sign_off(tw.Sign.LEFT)


if __name__ == "__main__":
    unittest.main()
