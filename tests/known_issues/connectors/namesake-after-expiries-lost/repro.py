"""A backlog has a gate's pulse, 65,534 readings that expire, and two more pulses. The bridge's line breaks
just after its first acknowledgement, and comes back once the readings have expired.

With --control there are 65,000 readings, so no packet identifier recurs.
"""
import contextlib
import socket
import threading
import time

import books
import paho.mqtt.client as mqtt
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from rig import CONTROL, Trouble, main, until

EXPIRY = 30
ROUTES = books.ROUTE + '[[in]]\ntopic = "wind"\nport = "wind"\n'
WIND = ('[ingress.wind]\n[federate.weather]\ntype = "Ledger"\n'
        '[[connect]]\nfrom = "wind"\nto = "weather.charge"\n')


class Line:
    """A proxy. If it is `doomed`, nothing more reaches the bridge once that has acknowledged a message."""

    def __init__(self, broker):
        self.broker, self.doomed, self.broken, self.ends = broker, False, False, []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        while True:
            near, _ = self.listener.accept()
            if self.broken:
                near.close()
                continue
            far = socket.create_connection(("127.0.0.1", self.broker))
            self.ends += near, far
            for ends in (near, far, True), (far, near, False):
                threading.Thread(target=self.pump, args=ends, daemon=True).start()

    def pump(self, source, target, to_broker):
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                self.broken |= self.doomed and to_broker and data[0] == 0x40
                if to_broker or not self.broken:
                    target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    def mend(self):
        for end in self.ends:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
        time.sleep(0.2)
        self.doomed = self.broken = False


def scenario(rig):
    rig.write("ledger.py", books.MODULE)
    rig.write("fed.toml", books.FILE % "node" + WIND)
    rig.create(1)
    messages = rig.tail("--durable", "books")
    rig.broker("max_queued_messages 0\nset_tcp_nodelay true\n")
    line = Line(rig.port)
    rig.end(rig.bridge(ROUTES, port=line.port))

    device = mqtt.Client("device", protocol=mqtt.MQTTv5)
    device.max_inflight_messages_set(0)
    device.connect("127.0.0.1", rig.port)
    device.loop_start()
    until(device.is_connected, 20, "the device")
    expires = Properties(PacketTypes.PUBLISH)
    expires.MessageExpiryInterval = EXPIRY
    began = time.monotonic()
    device.publish(books.TOPIC, "1", qos=1)
    for number in range(65_000 if CONTROL else 65_534):
        sent = device.publish("wind", str(number), qos=1, properties=expires)
        if number % 500 == 0:
            sent.wait_for_publish()
    for _ in range(2):
        device.publish(books.TOPIC, "1", qos=1).wait_for_publish()
    ended = time.monotonic()

    line.doomed = True
    bridge = rig.bridge(ROUTES, port=line.port)
    until(lambda: line.broken, 10, "an acknowledgement")
    if time.monotonic() - began > EXPIRY - 3:
        raise Trouble("the readings expired too early")
    time.sleep(ended + EXPIRY + 2 - time.monotonic())
    line.mend()
    device.publish(books.TOPIC, "2", qos=1).wait_for_publish()
    until(lambda: 2 in [message["value"] for message in messages()], 20, "the last message")
    rig.end(bridge)
    booked = [message["value"] for message in messages()].count(1)
    return booked < 3, f"{booked} of 3 confirmed pulses were booked: {bridge.log().splitlines()[-1]}"


main(scenario, in_memory=True)
