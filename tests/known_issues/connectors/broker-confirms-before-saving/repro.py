"""Mosquitto, with the advised settings, is killed the moment that it confirms a charge, and so is the frozen
bridge. With --control that is a second later."""
import signal
import socket
import struct
import time

import books
from rig import CONTROL, confirmed, main, until

TRIES = 10


def confirm(rig, amount):
    device = socket.create_connection(("127.0.0.1", rig.port))
    device.sendall(b"\x10\x0d\0\4MQTT\4\2\0\0\0\1d")
    device.recv(4)
    body = struct.pack(">H", len(books.TOPIC)) + books.TOPIC.encode() + b"\0\1" + str(amount).encode()
    device.sendall(bytes([0x32, len(body)]) + body)
    assert device.recv(4)[0] == 0x40
    return device


def scenario(rig):
    booked = books.create(rig)
    for amount in range(1, TRIES + 1):
        broker, bridge = rig.broker(), rig.bridge(books.ROUTE)
        bridge.send_signal(signal.SIGSTOP)
        with confirm(rig, amount):
            time.sleep(CONTROL)
            rig.end(broker, signal.SIGKILL)
        rig.end(bridge, signal.SIGKILL)
    rig.broker()
    rig.bridge(books.ROUTE)
    confirmed(rig.device(), books.TOPIC, ["-1"])
    until(lambda: -1 in booked(), 30, "a charge after the restart")
    lost = set(range(1, TRIES + 1)) - set(booked())
    return bool(lost), f"{len(lost)} of {TRIES} charges that the broker confirmed never arrived"


main(scenario)
