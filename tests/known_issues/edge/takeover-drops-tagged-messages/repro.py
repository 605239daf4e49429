"""The bridge's connection breaks, and the broker hears nothing of it until the bridge calls again.  The
broker is the real RabbitMQ if RABBITMQ_PREFIX names conda-forge's rabbitmq-server. Otherwise it is a mock of
what that was seen to do. With --control the broker's end is closed too."""
import contextlib
import json
import os
import signal
import socket
import struct
import threading
import time

from rig import CONTROL, ECHO, ECHO_FILE, Device, main, packet, read_packet, text, until

ROUTE = '[[in]]\ntopic = "meter"\nport = "gate"\nformat = "envelope"\n'


def spawn(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


class Mock:
    """Ten messages are in flight. Those of a connection that is taken over go back to the queue just after
    the new one has had its first ten."""

    def __init__(self, port):
        self.queue, self.flying, self.numbered, self.link, self.known, self.lock = (
            [],
            {},
            0,
            None,
            False,
            threading.Lock(),
        )
        spawn(self.accept, socket.create_server(("127.0.0.1", port)))

    def publish(self, topic, payload):
        with self.lock:
            self.queue.append(payload)
            self.pump()

    def pump(self):
        while self.link and self.queue and len(self.flying) < 10:
            self.numbered += 1
            number = struct.pack(">H", self.numbered)
            self.flying[number] = self.queue.pop(0)
            with contextlib.suppress(OSError):
                self.link.sendall(packet(0x32, text("meter") + number + b"\0" + self.flying[number].encode()))

    def accept(self, listener):
        while True:
            spawn(self.serve, listener.accept()[0])

    def serve(self, link):
        stream = link.makefile("rb")
        with contextlib.suppress(OSError):
            while True:
                head, body = read_packet(stream)
                with self.lock:
                    self.answer(link, head >> 4, body)
        with self.lock:
            if self.link is link:
                self.queue, self.flying, self.link = [*self.flying.values(), *self.queue], {}, None

    def answer(self, link, kind, body):
        returned = []
        if kind == 1:
            link.sendall(packet(0x20, bytes([self.known, 0, 0])))
            returned, self.flying, self.link, self.known = list(self.flying.values()), {}, link, True
        elif kind == 4:
            self.flying.pop(body[:2], None)
        elif kind in (8, 10):
            link.sendall(packet(kind + 1 << 4, body[:2] + bytes([0, kind == 8])))
        elif kind == 12:
            link.sendall(packet(0xD0, b""))
        self.pump()
        self.queue[:0] = returned


class Line:
    """A proxy between the bridge and the broker."""

    def __init__(self, port):
        self.listener, self.pairs, self.broken = socket.create_server(("127.0.0.1", 0)), [], []
        spawn(self.accept, port)

    def accept(self, port):
        while True:
            pair = self.listener.accept()[0], socket.create_connection(("127.0.0.1", port))
            self.pairs.append(pair)
            spawn(self.carry, pair, *pair)
            spawn(self.carry, pair, *pair[::-1])

    def carry(self, pair, source, target):
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(65536):
                if pair not in self.broken:
                    target.sendall(data)
            if pair not in self.broken:
                target.shutdown(socket.SHUT_RDWR)

    def cut(self):
        self.broken.append(pair := self.pairs[-1])
        time.sleep(0.3)
        for end in pair[: 1 + CONTROL]:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def rabbit(rig, prefix):
    rig.write(
        "r.conf",
        f"listeners.tcp = none\nmqtt.listeners.tcp.default = 127.0.0.1:{rig.port}\nlog.console = true\n",
    )
    rig.write("plugins", "[rabbitmq_mqtt].")
    env = os.environ | dict(
        PATH=f"{prefix}/bin:{os.environ['PATH']}",
        HOME=rig.dir,
        CONDA_PREFIX=prefix,
        RABBITMQ_NODENAME="r@localhost",
        RABBITMQ_CONFIG_FILE=f"{rig.dir}/r.conf",
        RABBITMQ_ENABLED_PLUGINS_FILE=f"{rig.dir}/plugins",
        RABBITMQ_MNESIA_BASE=f"{rig.dir}/db",
        RABBITMQ_LOG_BASE=f"{rig.dir}/log",
        RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS="+S 2:2",
    )
    rig.start("epmd", f"{prefix}/bin/epmd", env=env)
    time.sleep(0.5)
    return rig.start("rabbit", f"{prefix}/bin/rabbitmq-server", env=env, start_new_session=True)


def traffic(rig, device):
    saved, line, done, sent = rig.tail("echo.o"), Line(rig.port), threading.Event(), []
    bridge = rig.bridge(ROUTE, line.listener.getsockname()[1])

    def publish():
        while not done.wait(0.01):
            device.publish("meter", json.dumps({"tag": f"{len(sent) + 1}us", "value": len(sent)}))
            sent.append(len(sent))

    spawn(publish)
    for _ in range(25):
        time.sleep(1)
        line.cut()
    time.sleep(2)
    done.set()
    time.sleep(1)
    until(lambda: sent[-1] in [message["value"] for message in saved()], 60, "the last reading")
    lost = set(sent) - {message["value"] for message in saved()}
    rig.end(bridge)
    return (
        bool(lost),
        (
            f"{len(lost)} of {len(sent)} confirmed readings were never saved after 25 breaks;"
            f" {bridge.log().splitlines()[-1][:45]}"
        ),
    )


def scenario(rig):
    rig.create(ECHO, ECHO_FILE.replace("[federate", 'tags = "client"\n[federate'))
    if not (prefix := os.environ.get("RABBITMQ_PREFIX")):
        return traffic(rig, Mock(rig.port))
    broker = rabbit(rig, prefix)
    try:
        until(lambda: "startup complete" in broker.log(), 90, "RabbitMQ")
        return traffic(rig, Device(rig.port))
    finally:
        os.killpg(broker.pid, signal.SIGKILL)


main(scenario)
