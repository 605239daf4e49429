"""A whole vehicle in Python. For a dead spot, its node is paused."""

import os
import signal
import threading
import unittest
from dataclasses import dataclass

import tagwarden as tw
from local_cluster import PATIENCE, cluster_of, first, wait_for

FEDERATION = """
module = "yard.py"
ingress.pose = { rows = "seats.csv", tags = "client" }
federate.guard = { type = "Guard", rows = "seats.csv", params = { limit = { column = "limit" } } }
pool.near = { federates = ["pose", "guard"], by = { column = "zone" } }
ingress.moves = { tags = "client" }
federate.ledger = { type = "Ledger", complete = true }
subscriber.books.from = "ledger"
connect = [{ from = "pose", to = "guard" }, { from = "moves", to = "ledger" }]
"""

YARD = """
from dataclasses import dataclass
import tagwarden as tw

@dataclass
class Pose:
    x: int

@dataclass
class Limit:
    speed: int
    seen_at: int
    # GROWN

@dataclass
class Move:
    box: int
    first_tag: tw.Duration | None = None

@dataclass(frozen=True)
class Rules:
    limit: int = 0

class Guard(tw.Federate):
    params: Rules
    pose = tw.Input(Pose)
    limit = tw.Output(Limit)

    @tw.on(pose, writes=[limit])
    def judge(self, pose):
        self.limit.set(Limit(self.params.limit, pose.x))

class Ledger(tw.Federate):
    moves = tw.Input(Move)
    line = tw.Output(int)

    @tw.on(moves, writes=[line])
    def bill(self, move):
        self.line.set(move.box)
"""


@dataclass
class Pose:
    x: int


@dataclass
class Limit:
    speed: int
    seen_at: int


@dataclass
class Move:
    box: int
    first_tag: tw.Duration | None = None


class RoamerTest(unittest.TestCase):
    def setUp(self):
        self.cluster = self.enterContext(cluster_of(FEDERATION))
        self.cluster.write({"yard.py": YARD, "seats.csv": "zone,limit\n0,9\n0,9\n1,4\n1,4\n"})
        self.client = self.enterContext(self.cluster.start())
        wait_for("the origin", lambda: self.client.now() > 0)
        self.bus, brake = os.pipe()
        for end in self.bus, brake:
            os.set_blocking(end, False)
            self.addCleanup(os.close, end)
        self.speed, self.lapses, self.x, self.floor = 0, 0, 0, 0
        self.troubles = []
        vehicle = tw.Device(period=10 * tw.ms, deadline=2 * tw.second, write=(brake, b"S"),
                            on_lapse=self.halt)
        self.roamer = self.enterContext(tw.Roamer(
            self.client, "AGV-1", "guard.limit", Limit, vehicle=vehicle, obey=self.obey,
            stricter=lambda one, other: min(one, other, key=lambda limit: limit.speed),
            on_trouble=self.troubles.append))
        self.pose = self.roamer.port("pose", Pose)

    def obey(self, limit):
        self.speed = limit.speed

    def halt(self):
        self.speed = 0
        self.lapses += 1

    def drive_until(self, what, has_come):
        def tick():
            self.x += 1
            now = max(self.client.now(), self.floor)
            self.floor = now + tw.ms
            self.roamer.together(lambda: self.pose.publish(Pose(self.x), tw.Tag(now), tw.Tag(self.floor)))
            self.roamer.poll(0.01)
            return has_come()
        wait_for(what, tick)

    def stops_written(self):
        try:
            return len(os.read(self.bus, 4096))
        except BlockingIOError:
            return 0

    def test_it_roams_stops_in_a_dead_spot_and_bills_each_move_once(self):
        spool = self.enterContext(tw.Spool(self.cluster.folder / "spool", "moves", Move,
                                           cluster=self.cluster.data / "cluster.toml"))
        self.roamer.stay_in(["near[0]"])
        self.drive_until("the first zone's limit", lambda: self.speed == 9)
        spool.publish(Move(1))
        self.roamer.stay_in(["near[0]", "near[1]"])
        self.drive_until("the stricter limit", lambda: self.speed == 4)
        self.assertTrue(self.roamer.counts("near[0]") and self.roamer.counts("near[1]"))

        node, = self.cluster.nodes().values()
        self.stops_written()
        lapses = self.lapses
        os.kill(node, signal.SIGSTOP)
        try:
            self.drive_until("the fail-safe", lambda: self.lapses > lapses and self.speed == 0)
            self.assertGreater(self.stops_written(), 0)
            spool.publish_many([Move(2), Move(3)])
        finally:
            os.kill(node, signal.SIGCONT)
        self.drive_until("fresh commands", lambda: self.speed == 4)

        self.cluster.write({"yard.py": YARD.replace("# GROWN", "reason: str | None = 'wind'")})
        applying = threading.Thread(target=self.cluster.apply)
        applying.start()
        self.drive_until("commands with a field more", lambda: not applying.is_alive())
        grown = self.enterContext(self.client.subscribe("guard.limit"))
        self.roamer.stay_in(["near[0]"])
        self.drive_until("the first zone's alone", lambda: self.speed == 9)
        self.drive_until("the new field", lambda: any(got.value.get("reason") for got in grown.take(100, 0)))
        spool.publish(Move(4))

        self.roamer.stay_in([], tw.Sign.PARKED)
        self.drive_until("the sign-off", lambda: self.roamer.is_signed_off and self.speed == 0)
        spool.publish(Move(5))
        spool.sign_off()
        spool.flush(PATIENCE)
        billed = first(self.client.subscribe(durable="books"), 5)
        self.assertEqual([line.value for line in billed], [1, 2, 3, 4, 5])

    def test_mistakes_are_named_and_closing_stops_the_vehicle(self):
        self.assertRaises(TypeError, self.roamer.stay_in, "near[0]")
        self.assertRaises(TypeError, self.pose.publish, Pose("here"), tw.Tag(0), tw.Tag(1))
        self.roamer.stay_in(["near[0]", "far"])
        self.assertRaisesRegex(tw.ClientError, "before it takes a seat", self.roamer.port, "pose", Pose)
        self.drive_until("a limit and a trouble", lambda: self.speed == 9 and self.troubles)
        self.assertIn("far", self.troubles[0])
        self.stops_written()
        self.roamer.close()
        self.assertEqual(self.speed, 0)
        self.assertGreater(self.stops_written(), 0)
        self.assertRaisesRegex(tw.ClientError, "closed", self.roamer.poll)


if __name__ == "__main__":
    unittest.main()
