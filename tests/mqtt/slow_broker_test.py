"""The bridge against a Mosquitto that answers at once, but is slow to deliver. MQTT puts no bound on that."""

import json
import socket
import subprocess
import threading
import time
import unittest
from contextlib import suppress

from local_cluster import BUILD, cluster_of, first, wait_for

CONNECT, PUBLISH, SUBSCRIBE = 1, 3, 8
MODULE = """
import tagwarden as tw

class Reader(tw.Federate):
    number = tw.Input(int)

    @tw.on(number)
    def read(self): pass
"""
FEDERATION = """
module = "reader.py"
ingress.gate = { count = 2, pin = { step = 1 } }
federate.reader = { type = "Reader", count = 2, pin = { step = 1 } }
connect = [{ from = "gate", to = "reader" }]
"""


def in_background(job, *arguments):
    threading.Thread(target=job, args=arguments, daemon=True).start()


def packets(link):
    with link.makefile("rb") as stream:
        while len(head := stream.read(2)) == 2:
            while head[-1] >= 128:
                head += stream.read(1)
            yield head + stream.read(sum((byte & 127) << 7 * place for place, byte in enumerate(head[1:])))


class Front:
    """Holds each connection's messages back for its first `delay` seconds, if its client id contains `slow`.

    Each of `cuts` ends one connection. It is the kind of a packet, and bytes in it.
    """

    def __init__(self, listener, broker):
        self.delay, self.slow, self.cuts = 0, b"", []
        in_background(self.listen, listener, broker)

    def listen(self, listener, broker):
        with suppress(OSError):
            while near := listener.accept()[0]:
                far = socket.socket(socket.AF_UNIX)
                far.connect(broker)
                is_slow = not self.slow or self.slow in near.recv(256, socket.MSG_PEEK)
                in_background(self.carry, near, far, 0)
                in_background(self.carry, far, near, self.delay if is_slow else 0)

    def carry(self, source, sink, delay):
        held, lock, flows = [], threading.Lock(), threading.Event()

        def release():
            with lock, suppress(OSError):
                flows.set()
                sink.sendall(b"".join(held))

        if delay:
            threading.Timer(delay, release).start()
        else:
            flows.set()
        with source, suppress(OSError):
            for packet in packets(source):
                if self.cuts and packet[0] >> 4 == self.cuts[0][0] and self.cuts[0][1] in packet:
                    del self.cuts[0]
                    break
                with lock:
                    if packet[0] >> 4 == PUBLISH and not flows.is_set():
                        held.append(packet)
                    else:
                        sink.sendall(packet)
            sink.shutdown(socket.SHUT_RDWR)


class SlowBrokerTest(unittest.TestCase):
    def start(self, name, *command):
        log = self.cluster.folder / name
        with log.open("w") as file:
            process = subprocess.Popen(command, stdout=file, stderr=file)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process, log

    def setUp(self):
        self.cluster = self.enterContext(cluster_of(FEDERATION))
        (self.cluster.folder / "reader.py").write_text(MODULE)
        self.client = self.enterContext(self.cluster.start("--nodes", "2"))
        self.broker, settings = str(self.cluster.folder / "broker"), self.cluster.folder / "broker.conf"
        settings.write_text(f"user root\nlistener 0 {self.broker}\nallow_anonymous true\n")
        _, log = self.start("broker.log", "mosquitto", "-c", settings)
        wait_for("the broker", lambda: " running" in log.read_text())
        self.listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.front = Front(self.listener, self.broker)

    def start_bridge(self, topic, port):
        file = self.cluster.folder / "bridge.toml"
        file.write_text(f'[broker]\nhost = "127.0.0.1"\nport = {self.listener.getsockname()[1]}\n'
                        f'client_id = "quay"\n[[in]]\ntopic = "{topic}"\nport = "{port}"\nid = "."\n')
        bridge, log = self.start("bridge.log", BUILD / "bin/tagwarden", "mqtt", file,
                                 "--cluster", self.cluster.data / "cluster.toml")
        wait_for("the bridge", lambda: "is ready" in log.read_text())
        return bridge

    def send(self, values):
        subprocess.run(["mosquitto_pub", "--unix", self.broker, "-q", "1", "-t", "gates/0", "-l"],
                       input="".join(f"{value}\n" for value in values), text=True, check=True)

    def test_a_former_queue_is_not_erased_for_its_silence(self):
        saved = self.enterContext(self.client.subscribe("gate[0]"))
        bridge = self.start_bridge("gates/0", "gate[0]")
        bridge.terminate()
        self.assertEqual(bridge.wait(), 0)
        self.send(range(100))
        self.front.delay = 3
        self.start_bridge("gates/{}", "gate")
        self.send([100])
        for value in range(101):
            self.assertEqual(first(saved, 1)[0].value, value)

    def expect_order_with_a_queue_that_only_the_broker_lists(self, cuts):
        """That is how a restore leaves it. The bridge's own queue has only the later messages."""
        saved = self.enterContext(self.client.subscribe("gate[0]"))
        broker = ["--unix", self.broker, "-q", "1"]
        for name, values in ("quay-in0a", range(5)), ("quay-in", range(5, 10)):
            subprocess.run(["mosquitto_sub", *broker, "-i", name, "-c", "-t", "gates/0", "-E"], check=True)
            self.send(values)
        queues = json.dumps([{"name": "quay-in0a", "filters": ["gates/0"]}])
        subprocess.run(["mosquitto_pub", *broker, "-t", "tagwarden/quay/queues", "-r", "-m", queues],
                       check=True)
        self.front.cuts = cuts
        self.start_bridge("gates/0", "gate[0]")
        self.send([10])
        for value in range(11):
            self.assertEqual(first(saved, 1)[0].value, value)
        self.assertEqual(cuts, [])

    def test_the_list_is_awaited_if_the_broker_was_out_of_reach(self):
        self.expect_order_with_a_queue_that_only_the_broker_lists([(CONNECT, b"quay-list")] * 2)

    def test_the_list_is_awaited_if_its_connection_breaks(self):
        self.expect_order_with_a_queue_that_only_the_broker_lists([(SUBSCRIBE, b"quay/queues")] * 2)

    def test_no_number_of_cuts_passes_for_a_broker_that_keeps_no_list(self):
        cuts = [(SUBSCRIBE, b"quay/queues"), (CONNECT, b"quay-list"), (PUBLISH, b"quay/queues")]
        self.expect_order_with_a_queue_that_only_the_broker_lists([cut for cut in cuts for _ in range(4)])
        self.assertIn("tries again", (self.cluster.folder / "bridge.log").read_text())

    def test_no_queue_subscribes_before_it_is_on_the_brokers_list(self):
        """Or a restore would leave it unread."""
        bridge = self.start_bridge("gates/0", "gate[0]")
        bridge.terminate()
        self.assertEqual(bridge.wait(), 0)
        self.front.cuts = cuts = [(PUBLISH, b"gates/1")] * 6 + [(SUBSCRIBE, b"gates/1")]
        self.start_bridge("gates/{}", "gate")
        self.assertEqual(cuts, [])

    def test_what_expires_during_the_wait_for_the_list_is_not_saved(self):
        saved = self.enterContext(self.client.subscribe("gate[0]"))
        bridge = self.start_bridge("gates/0", "gate[0]")
        bridge.terminate()
        self.assertEqual(bridge.wait(), 0)
        # One of them is sent in its last second, and so with no expiry.
        for seconds in "123":
            subprocess.run(["mosquitto_pub", "--unix", self.broker, "-q", "1", "-t", "gates/0", "-m", "1",
                            "-V", "5", "-D", "publish", "message-expiry-interval", seconds], check=True)
        time.sleep(1)
        self.front.delay, self.front.slow = 6, b"quay-list"
        self.front.cuts = [(CONNECT, b"quay-list"), (SUBSCRIBE, b"quay/session")]
        self.start_bridge("gates/0", "gate[0]")
        self.send([2])
        self.assertEqual(first(saved, 1)[0].value, 2)


if __name__ == "__main__":
    unittest.main()
