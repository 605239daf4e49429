"""The bridge against a scripted broker, for what a real one does only by chance."""

import os
import random
import signal
import socket
import subprocess
import time
import unittest
from contextlib import suppress
from pathlib import Path

import tagwarden as tw
from local_cluster import cluster_of, first, wait_for
from scripted_broker import ScriptedBrokerTest, message, tagged

MODULE = """
import tagwarden as tw

class Reader(tw.Federate):
    number = tw.Input(int)

    @tw.on(number)
    def read(self): pass
"""
FEDERATION = """
module = "reader.py"
ingress.gate.tags = "%s"
federate.reader.type = "Reader"
connect = [{ from = "gate", to = "reader" }]
"""


class OddBrokersTest(ScriptedBrokerTest):
    def start(self, tags, module=MODULE, lines='id = "."'):
        self.cluster = self.enterContext(cluster_of(FEDERATION % tags))
        (self.cluster.folder / "reader.py").write_text(module)
        self.client = self.enterContext(self.cluster.start("--nodes", "1"))
        self.saved = self.enterContext(self.client.subscribe("gate"))
        lines = 'format = "envelope"' if tags == "client" else lines
        return self.start_bridge(f'[[in]]\ntopic = "gate"\nport = "gate"\n{lines}\n')

    def replace_bridge(self):
        self.bridge.kill()
        self.bridge.wait()
        self.bridge = subprocess.Popen(self.bridge.args, stderr=subprocess.DEVNULL)
        self.addCleanup(self.bridge.wait)
        self.addCleanup(self.bridge.kill)

    def hold(self, connection, *messages):
        """The bridge reads these while it waits for the node with the first round, and is then cut off."""
        node = self.cluster.nodes()["node0"]
        os.kill(node, signal.SIGSTOP)
        connection.send(*messages)
        connection.cut()
        os.kill(node, signal.SIGCONT)

    def expect(self, values):
        got = []
        while values[-1] not in got:
            got.append(first(self.saved, 1)[0].value)
        self.assertEqual(got, values)

    def test_newer_messages_that_fill_the_window_do_not_overtake_the_resends(self):
        """As RabbitMQ does when a connection takes another's place."""
        self.start("client").cut()
        newer = self.accept(*(message(value - 10, tagged(value)) for value in range(11, 21)))
        older = [message(value, tagged(value), resent=True) for value in range(1, 11)]
        older.append(message(11, tagged(21)))
        wait_for("its next move", lambda: newer.acknowledged or self.callers.qsize())
        if newer.acknowledged:
            newer.send(*older)
        else:
            self.accept(*older)
        self.expect(list(range(1, 22)))

    def test_what_it_holds_is_saved_if_only_the_marker_shows_that_the_session_is_new(self):
        self.hold(self.start("node"), *(message(value, value) for value in range(1, 301)))
        self.accept(marked=False).send(message(1, 301))
        self.expect(list(range(1, 302)))

    def test_another_bridges_messages_do_not_make_a_resend_look_new(self):
        def save(connection, numbers, resends=()):
            connection.send(*(message(each, each, resent=each in resends) for each in (*resends, *numbers)))
            self.expect(list(numbers))

        north = self.start("node")
        program, command, file, *options = self.bridge.args
        (other := file.with_name("south.toml")).write_text(file.read_text().replace("quay", "south-quay"))
        self.addCleanup(self.enterContext(subprocess.Popen([program, command, other, *options])).kill)
        south = self.accept(resumed=False)
        save(south, [100])
        save(north, range(1, 11))
        save(south, range(101, 401))
        self.replace_bridge()
        save(self.accept(), [11], resends=range(1, 11))

    def test_a_message_that_may_be_in_its_last_second_is_left_to_the_broker_if_it_must_wait(self):
        """Mosquitto sends such a one with no expiry. Here 2 is one, and 3 never expires."""
        old = self.start("node")
        old.send(message(1, 1, expires=3600))
        self.expect([1])
        wait_for("its acknowledgement", lambda: old.acknowledged)
        node = self.cluster.nodes()["node0"]
        os.kill(node, signal.SIGSTOP)
        wait_for("the pause", lambda: all("(stopped)" in each.read_text()
                                          for each in Path(f"/proc/{node}/task").glob("*/status")))
        old.link.sendall(message(2, 2) + message(3, 3))
        time.sleep(3)
        os.kill(node, signal.SIGCONT)
        wait_for("its next move", lambda: 2 in old.acknowledged or self.callers.qsize())
        self.assertEqual(old.acknowledged, [1])
        self.accept(message(3, 3, resent=True))
        self.expect([3])

    def test_a_message_for_a_port_that_is_signed_off_is_kept_and_the_bridge_goes_on(self):
        connection = self.start("node")
        with self.client.publisher() as publisher:
            (gate := publisher.port("gate")).sign_off(tw.Sign.PARKED)
            publisher.flush()
            connection.link.sendall(message(1, 1))
            wait_for("its verdict", lambda: connection.acknowledged or self.bridge.poll() is not None)
            self.assertIsNone(self.bridge.poll())
            publisher.sign_on([gate])
        connection.send(message(2, 2))
        self.expect([2])
        self.assertIn("must sign on", next(self.cluster.folder.rglob("dropped.jsonl")).read_text())

    def test_one_key_twice_in_an_inner_dict_is_rejected_and_the_bridge_goes_on(self):
        connection = self.start("node", MODULE.replace("(int)", "(list[dict[int, int]])"))
        entry = {"key": 1, "value": 2}
        connection.send(message(1, [[entry, entry]]), message(2, [[entry]]))
        self.expect([[[entry]]])

    def test_a_stop_while_the_broker_is_away_saves_what_it_holds(self):
        connection = self.start("node")
        self.listener.shutdown(socket.SHUT_RDWR)
        connection.link.sendall(message(1, 1) + message(2, 2))
        connection.cut()
        wait_for("the break", lambda: "no connection" in self.log.read_text())
        self.bridge.terminate()
        self.expect([1, 2])

    def test_so_does_a_stop_while_the_broker_is_silent(self):
        connection = self.start("node")
        connection.link.sendall(message(1, 1) + message(2, 2))
        connection.cut()
        wait_for("the next call", self.callers.qsize)
        self.bridge.terminate()
        self.expect([1, 2])

    def test_it_reads_on_until_the_connection_that_it_makes_after_a_pause_is_answered(self):
        """The broker would keep nothing at QoS 0 between the two."""
        old = self.start("node")
        self.bridge.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, self.bridge.pid, os.WSTOPPED)
        old.link.sendall(message(1, 1, expires=3600))
        time.sleep(1.5)
        self.bridge.send_signal(signal.SIGCONT)
        wait_for("the next call", self.callers.qsize)
        with suppress(OSError):
            old.link.sendall(message(0, 2))
            old.link.shutdown(socket.SHUT_WR)
        self.accept(message(1, 1, resent=True, expires=3600), message(0, 3))
        self.expect([1, 2, 3])

    def test_each_is_saved_once_however_the_broker_numbers_its_resends(self):
        """The broker forgets the last acknowledgements at each break, and numbers all anew."""
        chance = random.Random(1)
        connection = self.start("node")
        waiting = list(range(1, 2001))
        for _ in range(8):
            chance.choice([connection.cut, self.replace_bridge])()
            numbers = chance.sample(range(1, 300), chance.randrange(100, 250))
            connection = self.accept(*(message(number, value, resent=chance.random() < 0.5)
                                       for number, value in zip(numbers, waiting)))
            wait_for("the acknowledgements", lambda: len(connection.acknowledged) == len(numbers))
            del waiting[:chance.randrange(len(numbers))]
        connection.link.sendall(b"".join(message(value, value) for value in waiting))
        self.expect(list(range(1, 2001)))

    def test_resends_are_known_behind_more_new_messages_than_a_port_keeps_ids(self):
        connection = self.start("node")
        connection.link.sendall(message(1, 0))
        wait_for("the acknowledgement", lambda: connection.acknowledged)
        self.replace_bridge()
        newer = (message(value, value) for value in range(1, 1000))
        self.accept(*newer, message(1000, 0, resent=True), message(1001, 1000))
        self.expect(list(range(1001)))

    def test_resends_are_known_however_long_the_broker_pauses_among_them(self):
        """They are not marked as resends, nor are the copies of what a former queue has brought."""
        self.hold(self.start("node"), *(message(value, value) for value in range(1, 1001)))
        resends = [message(value, value) for value in range(1, 1001)]
        connection = self.accept(*resends[:10])
        self.expect(list(range(1, 1001)))
        time.sleep(6)
        connection.link.sendall(b"".join(resends[10:]) + message(1001, 1001))
        self.expect([1001])

    def test_a_resend_is_known_long_after_newer_messages_though_a_device_may_count_anew(self):
        connection = self.start("node")
        connection.link.sendall(message(1, 0) + message(2, 1))
        wait_for("the acknowledgements", lambda: len(connection.acknowledged) == 2)
        self.replace_bridge()
        connection = self.accept(*(message(value + 1, value) for value in range(2, 1000)))
        self.expect(list(range(1000)))
        time.sleep(6)
        pings = connection.pings  # It has been idle since, however late it was.
        wait_for("pings", lambda: connection.pings > pings + 1)
        connection.link.sendall(message(1, 0, resent=True) + message(1001, 1) + message(1002, 1000))
        self.expect([1, 1000])

    def test_without_an_id_an_equal_message_under_the_same_identifier_is_a_new_one(self):
        """So it comes when the 65,534 between them have expired."""
        connection = self.start("node", lines="at_least_once = true")
        connection.breaks_at_acknowledgement = True
        connection.link.sendall(message(1, 7))
        wait_for("the acknowledgement", lambda: connection.acknowledged)
        self.accept(message(1, 7, resent=True), message(2, 8))
        self.expect([7, 7, 8])

    def test_a_route_that_the_broker_begins_to_refuse_holds_up_no_other(self):
        self.start("node", lines='id = "."\n[[in]]\ntopic = "dock"\nport = "gate"\nid = "."').cut()
        connection = self.accept(message(1, 1), denied=b"dock")
        self.expect([1])
        self.assertIn("refused the subscription to dock", self.log.read_text())
        connection.denied = None
        wait_for("another try", lambda: "has all its subscriptions" in self.log.read_text())

    def test_nonsense_from_the_broker_costs_only_the_connection(self):
        self.start("node").link.sendall(b"\xf0\0")
        self.accept(message(1, 1))
        self.expect([1])
        self.assertIn("does not keep to MQTT 5", self.log.read_text())

    def test_a_probe_that_is_cut_short_leaves_no_session_to_expire(self):
        """On a broker that names sessions by the login, it would be the bridge's own."""
        self.start("node")
        never_expires = b"\x11\xff\xff\xff\xff"
        self.assertEqual({never_expires in request for request in list(self.unanswered)}, {True})

    def test_a_copy_that_it_holds_is_no_second_message(self):
        copies = [message(2 * value + copy, value) for value in range(1, 200) for copy in (0, 1)]
        self.hold(self.start("node"), message(1, 0), *copies)
        self.accept(resumed=False).send(message(1, 200))
        self.expect(list(range(201)))

    def test_what_it_holds_at_qos_0_comes_before_newer_messages_though_a_resend_waits(self):
        self.hold(self.start("node"), *(message(0, value) for value in range(300)), message(1, 300))
        self.accept(message(0, 301), message(1, 300, resent=True))
        self.expect(list(range(302)))


if __name__ == "__main__":
    unittest.main()
