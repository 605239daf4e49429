"""A route of events, while the federation or the broker changes under it."""

import json
import os
import queue
import socket
import subprocess
import threading
import unittest
from contextlib import suppress

from crossing_test import FILE, Crossing, orders
from local_cluster import BUILD, PATIENCE, wait_for
from scripted_broker import CONNECT, PING, packet

PUBLISH, MAXIMUM_QOS = 3, 0x24


class EventRoutesTest(Crossing):
    def setUp(self):
        self.start(orders("STOP GO"), FILE + 'subscriber.books.from = "echo"\n')
        self.listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.payloads, self.greetings = queue.Queue(), queue.Queue()
        self.terms = b""
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        with suppress(OSError):
            while link := self.listener.accept()[0]:
                self.link = link
                with suppress(OSError), link, link.makefile("rb") as stream:
                    while head := stream.read(2):
                        link.sendall(self.answer(head[0] >> 4, stream.read(head[1])))

    def answer(self, kind, body):
        if kind == CONNECT:
            self.greetings.put(body)
            return packet(0x20, bytes([0, 0, len(self.terms)]) + self.terms)
        if kind == PUBLISH:
            rest = body[2 + body[1]:]
            self.payloads.put(json.loads(rest[3 + rest[2]:]))
            return packet(0x40, rest[:2])
        return packet(0xD0, b"") if kind == PING else b""

    def start_bridge(self, login=""):
        file, self.log = self.cluster.folder / "bridge.toml", self.cluster.folder / "bridge.log"
        file.write_text(f'[broker]\nhost = "127.0.0.1"\nport = {self.listener.getsockname()[1]}\n'
                        f'client_id = "quay"\n{login}\n'
                        '[[out]]\ndurable = "books"\ntopic = "t"\nenum_names = true\n')
        self.bridge = self.enterContext(subprocess.Popen(
            [BUILD / "bin/tagwarden", "mqtt", file, *self.at],
            stdout=subprocess.DEVNULL, stderr=self.enterContext(self.log.open("w"))))
        self.addCleanup(self.bridge.kill)

    def name_sent_for(self, number):
        self.send(number)
        return self.payloads.get(timeout=PATIENCE)

    def test_it_sends_the_new_names_of_an_enum_that_is_renumbered(self):
        self.start_bridge()
        self.assertEqual(self.name_sent_for(1), "GO")
        self.await_acknowledgement()
        self.change(orders("CREEP STOP GO"), ["--lock-out"])
        self.assertEqual(self.name_sent_for(1), "STOP")

    def test_it_takes_up_a_rotated_password(self):
        (secret := self.cluster.folder / "secret").write_text("monday")
        self.start_bridge('username = "quay"\npassword_file = "secret"')
        self.assertIn(b"monday", self.greetings.get(timeout=PATIENCE))
        secret.write_text("tuesday")
        self.link.shutdown(socket.SHUT_RDWR)
        self.assertIn(b"tuesday", self.greetings.get(timeout=PATIENCE))

    def test_it_keeps_a_password_that_came_through_a_pipe(self):
        os.mkfifo(secret := self.cluster.folder / "secret")
        self.start_bridge('username = "quay"\npassword_file = "secret"')
        secret.write_text("monday")
        self.assertIn(b"monday", self.greetings.get(timeout=PATIENCE))
        self.link.shutdown(socket.SHUT_RDWR)
        self.assertIn(b"monday", self.greetings.get(timeout=PATIENCE))

    def test_it_keeps_a_password_whose_file_has_been_emptied(self):
        (secret := self.cluster.folder / "secret").write_text("monday")
        self.start_bridge('username = "quay"\npassword_file = "secret"')
        self.greetings.get(timeout=PATIENCE)
        secret.write_text("")
        self.link.shutdown(socket.SHUT_RDWR)
        self.assertIn(b"monday", self.greetings.get(timeout=PATIENCE))

    def test_it_is_not_ready_with_a_broker_that_confirms_nothing(self):
        self.terms = bytes([MAXIMUM_QOS, 0])
        self.start_bridge()
        wait_for("its verdict", lambda: self.bridge.poll() is not None or "is ready" in self.log.read_text())
        self.assertNotIn("is ready", self.log.read_text())
        self.assertIn("only at QoS 0", self.log.read_text())

    def await_acknowledgement(self):
        def has_none_left():
            with self.client.subscribe(durable="books") as books:
                return not books.take(1, 0.5)

        wait_for("its acknowledgement", has_none_left)


if __name__ == "__main__":
    unittest.main()
