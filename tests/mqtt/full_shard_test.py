"""The bridge before a shard that is at its quota, because its ledger waits for a silent meter."""

import json
import time
import unittest

import tagwarden as tw
from local_cluster import cluster_of, first, wait_for
from scripted_broker import ScriptedBrokerTest, message, tagged

MODULE = """
import tagwarden as tw

class Ledger(tw.Federate):
    note = tw.Input(str)
    reading = tw.Input(int)
    booked = tw.Output(str)

    @tw.on(note, writes=[booked])
    def book(self, note: str) -> None:
        if len(note) < 100:
            self.booked.set(note)

    @tw.on(reading, writes=[booked])
    def read(self, reading: int) -> None:
        self.booked.set(str(reading))
"""
FEDERATION = """
module = "ledger.py"
retention = { quota = "8MiB", replay_window = "1s" }
ingress.gate.tags = "node"
ingress.meter = { tags = "client", max_ahead = "1s" }
federate.ledger.type = "Ledger"
subscriber.books.from = "ledger.booked"
connect = [{ from = "gate", to = "ledger.note" }, { from = "meter", to = "ledger.reading" }]
"""
GATE = '[[in]]\ntopic = "gate"\nport = "gate"\nid = "."\n'
METER = '[[in]]\ntopic = "meter"\nport = "meter"\nformat = "envelope"\n'


class FullShardTest(ScriptedBrokerTest):
    def start(self, *options):
        self.cluster = self.enterContext(cluster_of(FEDERATION))
        (self.cluster.folder / "ledger.py").write_text(MODULE)
        self.client = self.enterContext(self.cluster.start("--nodes", "1", *options))

    def fill(self):
        """Until nothing has been saved for a while. The publisher stays, and takes any room that comes."""
        filler = self.client.publisher()
        self.addCleanup(filler.close)
        gate, since = filler.port("gate"), time.monotonic()
        while time.monotonic() < since + 3:
            if gate.try_publish("x" * 500_000) is not None:
                since = time.monotonic()
            time.sleep(0.02)

    def booked_through(self, last):
        with self.client.subscribe(durable="books") as books:
            booked = []
            while last not in booked:
                booked.append(first(books, 1)[0].value)
                books.acknowledge()
        return booked

    def counts(self):
        self.bridge.terminate()
        return json.loads(self.bridge.stdout.read())

    def stall(self):
        self.start()
        connection = self.start_bridge(GATE + METER)
        self.fill()
        connection.send(message(1, "a"))
        return connection

    def meter_returns(self):
        """Its progress is past what the node allowed when the bridge last asked."""
        values = [tagged(1), tagged(2), {"progress": f"{self.client.now()}ns"}, {"end": True}]
        return [message(3 + each, value, topic="meter") for each, value in enumerate(values)]

    def test_the_meter_is_heard_behind_a_round_that_is_refused(self):
        connection = self.stall()
        connection.send(message(2, "b"), *self.meter_returns(), message(7, "c"))
        self.assertEqual(self.booked_through("c"), ["1", "2", "a", "b", "c"])
        wait_for("the acknowledgements", lambda: len(connection.acknowledged) == 7)
        self.assertEqual(connection.acknowledged, list(range(1, 8)))
        self.assertEqual({name: count for name, count in self.counts().items() if count}, {"saved": 7})

    def test_so_it_is_if_it_shares_that_round_and_needs_a_question(self):
        self.start()
        connection = self.start_bridge(GATE + METER)
        self.fill()
        progress = {"progress": f"{self.client.now()}ns"}
        connection.send(message(1, "a"), message(2, progress, topic="meter"))
        connection.send(message(3, {"end": True}, topic="meter"), message(4, "b"))
        self.assertEqual(self.booked_through("b"), ["a", "b"])

    def test_so_it_is_if_only_a_later_connection_brings_it(self):
        broken = self.stall()
        broken.cut()
        wait_for("the next call", self.callers.qsize)
        resends = [] if broken.acknowledged else [message(1, "a", resent=True)]
        looks_ahead = self.accept(*resends, message(2, "b"))
        connection = self.accept(*resends, message(2, "b", resent=True))
        looks_ahead.cut()
        connection.send(*self.meter_returns(), message(7, "c"))
        self.assertEqual(self.booked_through("c"), ["1", "2", "a", "b", "c"])

    def test_an_outage_that_the_nodes_time_left_out_lengthens_no_expiry(self):
        self.start("--fault", "at=0s,node=0,skew=48h")
        wait_for("the node's clock", lambda: self.client.now() > 47 * 3600 * 1000 * tw.ms)
        connection = self.start_bridge(GATE)
        connection.send(message(1, "before"))
        wait_for("the acknowledgement", lambda: connection.acknowledged)
        self.cluster.crash()
        time.sleep(10)
        self.client = self.enterContext(self.cluster.start())
        connection.send(message(2, "after"))
        wait_for("the acknowledgement", lambda: len(connection.acknowledged) == 2)
        self.fill()
        number = 2
        while len(connection.acknowledged) == number:  # A slow shard may still have had room.
            number += 1
            connection.send(message(number, f"reading {number}", expires=2))
            time.sleep(2)
        with self.client.publisher() as publisher:
            publisher.port("meter").end_stream()
        connection.send(message(number + 1, "last"))
        self.assertNotIn(f"reading {number}", self.booked_through("last"))


if __name__ == "__main__":
    unittest.main()
