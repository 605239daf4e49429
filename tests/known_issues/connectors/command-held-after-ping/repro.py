"""The line to the broker stalls for 8 s just as a command with a deadline of 5 s is on it.

With --control it does not stall.
"""
import socket
import threading
import time

import books
from rig import CONTROL, main, until

DEADLINE = 5


def carry(source, target):
    while data := source.recv(65536):
        if b"brake" in data and not CONTROL:
            time.sleep(DEADLINE + 3)
        target.sendall(data)


def relay(listener, port):
    near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", port))
    threading.Thread(target=carry, args=[far, near], daemon=True).start()
    carry(near, far)


def scenario(rig):
    booked = books.create(rig)
    rig.broker()
    line = socket.create_server(("127.0.0.1", 0))
    threading.Thread(target=relay, args=[line, rig.port], daemon=True).start()
    route = f'[[out]]\ntopic = "brake"\nport = "ledger.booked"\ndeadline = "{DEADLINE}s"\n'
    rig.bridge(route, line.getsockname()[1])
    device, subscribed, arrivals = rig.device(), [], []
    device.on_subscribe = lambda *_: subscribed.append(True)
    device.on_message = lambda *_: arrivals.append(time.monotonic())
    device.subscribe("brake")
    until(lambda: subscribed, 20, "the subscription")
    rig.ask("publish", "gate", input="1\n")
    until(booked, 20, "the command")
    made = time.monotonic()
    if not until(lambda: arrivals, 20):
        return False, "the command never came"
    age = max(arrivals[0] - made, 0)
    return age > DEADLINE, f"a command with a deadline of {DEADLINE} s reached the device {age:.1f} s old"


main(scenario)
