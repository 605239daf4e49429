"""The bridge against a scripted broker, for what a real one does only by chance."""

import json
import os
import queue
import signal
import socket
import struct
import subprocess
import threading
import time
import unittest
from contextlib import suppress

from local_cluster import BUILD, PATIENCE, cluster_of, first, wait_for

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
CONNECT, PUBACK, SUBSCRIBE, UNSUBSCRIBE, PING = 1, 4, 8, 10, 12


def packet(head, body):
    return bytes([head, len(body)]) + body


def message(number, value, *, resent=False, subscription=1, expires=False):
    """At QoS 0 if the number is 0."""
    head, identifier = (0x32 | 8 * resent, struct.pack(">H", number)) if number else (0x30, b"")
    properties = bytes([0x0B, subscription]) + struct.pack(">BI", 0x02, 3600) * expires
    header = b"\0\4gate" + identifier + bytes([len(properties)]) + properties
    return packet(head, header + json.dumps(value).encode())


def tagged(value):
    return {"tag": f"{value}us", "value": value}


class Connection:
    def __init__(self, link, resumed, marked, greeting):
        self.link = link
        self.acknowledged = []
        self.pings = 0
        threading.Thread(target=self.serve, args=[resumed, marked, greeting], daemon=True).start()

    def serve(self, resumed, marked, greeting):
        with suppress(OSError), self.link, self.link.makefile("rb") as stream:
            while head := stream.read(2):
                kind, body = head[0] >> 4, stream.read(head[1])
                if kind == CONNECT:
                    self.link.sendall(packet(0x20, bytes([resumed, 0, 0])) + greeting)
                elif kind == PUBACK:
                    self.acknowledged += struct.unpack(">H", body[:2])
                elif kind == SUBSCRIBE:
                    self.link.sendall(packet(0x90, body[:2] + b"\0\1"))
                elif kind == UNSUBSCRIBE:
                    self.link.sendall(packet(0xB0, body[:2] + bytes([0, 0 if marked else 0x11])))
                elif kind == PING:
                    self.link.sendall(packet(0xD0, b""))
                    self.pings += 1

    def send(self, *messages):
        """Returns once the bridge has read them, and has heard that they are stored."""
        self.link.sendall(b"".join(messages))
        pings = self.pings
        wait_for("pings", lambda: self.pings > pings + 2)

    def cut(self):
        self.link.shutdown(socket.SHUT_RDWR)


class OddBrokersTest(unittest.TestCase):
    def start(self, tags, module=MODULE):
        self.cluster = self.enterContext(cluster_of(FEDERATION % tags))
        (self.cluster.folder / "reader.py").write_text(module)
        self.client = self.enterContext(self.cluster.start("--nodes", "1"))
        self.saved = self.enterContext(self.client.subscribe("gate"))
        self.listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.callers, self.unanswered = queue.Queue(), []
        threading.Thread(target=self.listen, daemon=True).start()
        file, self.log = self.cluster.folder / "bridge.toml", self.cluster.folder / "bridge.log"
        file.write_text(f'[broker]\nhost = "127.0.0.1"\nport = {self.listener.getsockname()[1]}\n'
                        'client_id = "quay"\nkeepalive = "5s"\n[[in]]\ntopic = "gate"\nport = "gate"\n'
                        f'format = "{"envelope" if tags == "client" else "json"}"\n')
        self.bridge = bridge = subprocess.Popen(
            [BUILD / "bin/tagwarden", "mqtt", file, "--cluster", self.cluster.data / "cluster.toml"],
            stderr=self.enterContext(self.log.open("w")))
        self.addCleanup(bridge.wait)
        self.addCleanup(bridge.kill)
        connection = self.accept(resumed=False)
        wait_for("the bridge", lambda: "is ready" in self.log.read_text())
        return connection

    def listen(self):
        """Only the bridge's own session is served."""
        with suppress(OSError):
            while link := self.listener.accept()[0]:
                if b"quay-in" in (request := link.recv(100, socket.MSG_PEEK)):
                    self.callers.put(link)
                else:
                    self.unanswered.append(request)
                    link.close()

    def accept(self, *messages, resumed=True, marked=True):
        return Connection(self.callers.get(timeout=PATIENCE), resumed, marked, b"".join(messages))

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
        old.link.sendall(message(1, 1, expires=True))
        time.sleep(1.5)
        self.bridge.send_signal(signal.SIGCONT)
        wait_for("the next call", self.callers.qsize)
        with suppress(OSError):
            old.link.sendall(message(0, 2))
            old.link.shutdown(socket.SHUT_WR)
        self.accept(message(1, 1, resent=True, expires=True), message(0, 3))
        self.expect([1, 2, 3])

    def test_a_bookmark_does_not_stay_open_until_its_identifier_comes_round(self):
        connection = self.start("node")
        connection.link.sendall(message(1, 7) + b"".join(message(each, "bad") for each in range(2, 65536)))
        give_up = time.monotonic() + PATIENCE
        # It must have no pause, in which it would close the bookmark anyway.
        while len(connection.acknowledged) < 20 * 256 and time.monotonic() < give_up:
            time.sleep(0.001)
        self.bridge.kill()
        self.bridge.wait()
        successor = subprocess.Popen(self.bridge.args, stderr=subprocess.DEVNULL)
        self.addCleanup(successor.wait)
        self.addCleanup(successor.kill)
        self.accept(message(1, 7, resent=True), message(2, 8))
        self.expect([7, 7, 8])

    def test_a_probe_that_is_cut_short_leaves_no_session_to_expire(self):
        """On a broker that names sessions by the login, it would be the bridge's own."""
        self.start("node")
        never_expires = b"\x11\xff\xff\xff\xff"
        self.assertEqual({never_expires in request for request in list(self.unanswered)}, {True})

    def test_a_copy_that_it_holds_is_no_second_message(self):
        copies = [message(2 * value + copy, value, subscription=1 + copy) for value in range(1, 200)
                  for copy in (0, 1)]
        self.hold(self.start("node"), message(1, 0), *copies)
        self.accept(resumed=False).send(message(1, 200))
        self.expect(list(range(201)))

    def test_what_it_holds_at_qos_0_comes_before_newer_messages_though_a_resend_waits(self):
        self.hold(self.start("node"), *(message(0, value) for value in range(300)), message(1, 300))
        self.accept(message(0, 301), message(1, 300, resent=True))
        self.expect(list(range(302)))


if __name__ == "__main__":
    unittest.main()
