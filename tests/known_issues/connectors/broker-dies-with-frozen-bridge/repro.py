"""Mosquitto, with the advised settings, confirms messages while the bridge is frozen. Then both are killed.

With --control the bridge is not frozen.
"""
import signal
import time

import books
from rig import CONTROL, confirmed, main, until

COUNT = 50


def scenario(rig):
    booked = books.create(rig)
    broker = rig.broker()
    bridge = rig.bridge(books.ROUTE)
    if not CONTROL:
        bridge.send_signal(signal.SIGSTOP)
    device = rig.device()
    confirmed(device, books.TOPIC, [str(n) for n in range(1, COUNT + 1)])
    device.loop_stop()
    if CONTROL:
        until(lambda: len(booked()) == COUNT, 30, "the charges")
    time.sleep(1)
    rig.end(broker, signal.SIGKILL)
    rig.end(bridge, signal.SIGKILL)
    rig.broker()
    rig.bridge(books.ROUTE)
    confirmed(rig.device(), books.TOPIC, ["-1"])
    until(lambda: -1 in booked(), 30, "a charge after the restart")
    lost = set(range(1, COUNT + 1)) - set(booked())
    return bool(lost), f"{len(lost)} of {COUNT} charges that the broker confirmed never arrived"


main(scenario)
