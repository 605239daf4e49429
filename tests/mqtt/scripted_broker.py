"""A broker that sends the bridge what a test tells it to."""

import json
import queue
import socket
import struct
import subprocess
import threading
import unittest
from contextlib import suppress

from local_cluster import BUILD, PATIENCE, wait_for

CONNECT, PUBACK, SUBSCRIBE, UNSUBSCRIBE, PING = 1, 4, 8, 10, 12


def packet(head, body):
    return bytes([head, len(body)]) + body


def message(number, value, *, resent=False, expires=0, topic="gate"):
    """At QoS 0 if the number is 0. It `expires` after so many seconds."""
    head, identifier = (0x32 | 8 * resent, struct.pack(">H", number)) if number else (0x30, b"")
    properties = struct.pack(">BI", 0x02, expires) * bool(expires)
    header = bytes([0, len(topic)]) + topic.encode() + identifier + bytes([len(properties)]) + properties
    return packet(head, header + json.dumps(value).encode())


def tagged(value):
    return {"tag": f"{value}us", "value": value}


class Connection:
    def __init__(self, link, resumed, marked, greeting, denied):
        self.link = link
        self.denied = denied  # A filter.
        self.acknowledged = []
        self.breaks_at_acknowledgement = False
        self.pings = 0
        self.greeted = threading.Event()
        threading.Thread(target=self.serve, args=[resumed, marked, greeting], daemon=True).start()
        self.greeted.wait(PATIENCE)  # Or what the test sends next could pass the greeting.

    def serve(self, resumed, marked, greeting):
        with suppress(OSError), self.link, self.link.makefile("rb") as stream:
            while head := stream.read(2):
                kind, body = head[0] >> 4, stream.read(head[1])
                if kind == CONNECT:
                    self.link.sendall(packet(0x20, bytes([resumed, 0, 0])) + greeting)
                    self.greeted.set()
                elif kind == PUBACK:
                    self.acknowledged += struct.unpack(">H", body[:2])
                    if self.breaks_at_acknowledgement:
                        return
                elif kind == SUBSCRIBE:
                    verdict = 0x87 if self.denied and self.denied in body else 1
                    self.link.sendall(packet(0x90, body[:2] + bytes([0, verdict])))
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


class ScriptedBrokerTest(unittest.TestCase):
    def start_bridge(self, routes):
        """Returns its first connection. It needs `self.cluster`."""
        self.listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.callers, self.unanswered = queue.Queue(), []
        threading.Thread(target=self.listen, daemon=True).start()
        file, self.log = self.cluster.folder / "bridge.toml", self.cluster.folder / "bridge.log"
        file.write_text(f'[broker]\nhost = "127.0.0.1"\nport = {self.listener.getsockname()[1]}\n'
                        'client_id = "quay"\nkeepalive = "5s"\nkeeps_list = false\n' + routes)
        self.bridge = bridge = subprocess.Popen(
            [BUILD / "bin/tagwarden", "mqtt", file, "--cluster", self.cluster.data / "cluster.toml"],
            stdout=subprocess.PIPE, stderr=self.enterContext(self.log.open("w")))
        self.addCleanup(bridge.communicate)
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

    def accept(self, *messages, resumed=True, marked=True, denied=None):
        return Connection(self.callers.get(timeout=PATIENCE), resumed, marked, b"".join(messages), denied)
