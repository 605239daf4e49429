"""The bridge against a Mosquitto that answers at once, but is slow to deliver. MQTT puts no bound on that."""

import socket
import subprocess
import threading
import unittest
from contextlib import suppress

from local_cluster import BUILD, cluster_of, first, wait_for

PUBLISH = 3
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
    """Holds each connection's messages back for its first `delay` seconds."""

    def __init__(self, listener, broker):
        self.delay = 0
        in_background(self.listen, listener, broker)

    def listen(self, listener, broker):
        with suppress(OSError):
            while near := listener.accept()[0]:
                far = socket.socket(socket.AF_UNIX)
                far.connect(broker)
                in_background(self.carry, near, far, 0)
                in_background(self.carry, far, near, self.delay)

    @staticmethod
    def carry(source, sink, delay):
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


if __name__ == "__main__":
    unittest.main()
