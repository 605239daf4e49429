"""The broker is paused for 8 s with a command that has a deadline of 5 s. The device must not get it late.

With --control the broker is not paused.
"""
import signal
import time

import books
from rig import CONTROL, main, until

DEADLINE = 5


def scenario(rig):
    booked = books.create(rig)
    broker = rig.broker()
    rig.bridge(f'[[out]]\ntopic = "brake"\nport = "ledger.booked"\ndeadline = "{DEADLINE}s"\n')
    device, subscribed, arrivals = rig.device(), [], []
    device.on_subscribe = lambda *_: subscribed.append(True)
    device.on_message = lambda *_: arrivals.append(time.monotonic())
    device.subscribe("brake")
    until(lambda: subscribed, 20, "the subscription")
    if not CONTROL:
        broker.send_signal(signal.SIGSTOP)
    rig.ask("publish", "gate", input="1\n")
    until(booked, 20, "the command")
    made = time.monotonic()
    if not CONTROL:
        time.sleep(DEADLINE + 3)
        broker.send_signal(signal.SIGCONT)
    if not until(lambda: arrivals, 10):
        return False, "the command never came"
    age = max(arrivals[0] - made, 0)
    return (
        age > DEADLINE,
        f"a command with a deadline of {DEADLINE} s reached the device at least {age:.1f} s old",
    )


main(scenario)
