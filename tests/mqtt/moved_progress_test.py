"""The bridge on a port that somebody else signs off and on."""

import os
import unittest

import tagwarden as tw
from local_cluster import cluster_of, first, wait_for
from scripted_broker import ScriptedBrokerTest, message

FEDERATION = f"""
module = "{os.environ["TAGWARDEN_BUILD"]}/lib/lookout.so"
ingress.gate.tags = "client"
federate.tally.type = "Tally"
connect = [{{ from = "gate", to = "tally" }}]
"""
MINUTE = 60 * 10**9


class MovedProgressTest(ScriptedBrokerTest):
    def setUp(self):
        super().setUp()
        self.cluster = self.enterContext(cluster_of(FEDERATION))
        client = self.enterContext(self.cluster.start("--nodes", "1"))
        self.saved = self.enterContext(client.subscribe("gate"))
        self.operator = self.enterContext(client.publisher())
        self.gate = self.operator.port("gate")
        self.connection = self.start_bridge('[[in]]\ntopic = "gate"\nport = "gate"\nformat = "envelope"\n')

    def deliver(self, value, time):
        self.connection.link.sendall(message(value, {"tag": f"{time}ns", "value": value}))
        wait_for("its verdict",
                 lambda: value in self.connection.acknowledged or self.bridge.poll() is not None)
        self.assertIsNone(self.bridge.poll())

    def park(self):
        self.gate.sign_off(tw.Sign.PARKED)
        self.operator.flush()

    def test_the_tag_of_a_rejected_booking_keeps_no_later_message_out(self):
        self.park()
        self.deliver(1, 8 * MINUTE)
        self.deliver(2, self.operator.sign_on([self.gate]).time + 1)
        self.deliver(3, 8 * MINUTE)
        self.deliver(4, 9 * MINUTE)
        for value in 2, 3, 4:
            self.assertEqual(first(self.saved, 1)[0].value, value)

    def test_a_reading_from_before_a_sign_on_is_kept_and_the_bridge_goes_on(self):
        self.gate.advance(tw.Tag(MINUTE))
        self.park()
        begin = self.operator.sign_on([self.gate]).time
        self.deliver(1, begin - 1)
        self.deliver(2, begin + 1)
        self.assertEqual(first(self.saved, 1)[0].value, 2)
        self.assertIn("is behind the progress", next(self.cluster.folder.rglob("dropped.jsonl")).read_text())


class SignedOffTest(ScriptedBrokerTest):
    def test_the_resend_of_a_saved_message_is_not_set_aside_for_a_correction(self):
        self.cluster = self.enterContext(cluster_of(FEDERATION.replace('.tags = "client"', " = {}")))
        client = self.enterContext(self.cluster.start("--nodes", "1"))
        connection = self.start_bridge('[[in]]\ntopic = "gate"\nport = "gate"\nid = "."\n')
        connection.link.sendall(message(1, 1))
        wait_for("its receipt", lambda: 1 in connection.acknowledged)
        with client.publisher() as operator:
            operator.port("gate").sign_off(tw.Sign.PARKED)
        connection.link.sendall(message(2, 1, resent=True) + message(3, 2))
        wait_for("their verdicts", lambda: 3 in connection.acknowledged)
        self.assertEqual(len(next(self.cluster.folder.rglob("dropped.jsonl")).read_text().splitlines()), 1)


if __name__ == "__main__":
    unittest.main()
