"""A signal's handler raises in `partial(books.take)(**options)`. --control: there is no `partial`.

Run it with the package that was built for that Python.
"""
# Needs Python 3.12.
import functools
import os
import signal
import sys
import time

import books
import tagwarden as tw
from rig import CONTROL, Trouble, main

COUNT = 60000
OPTIONS = {"most": 20, "timeout": 1}
armed = False


def interrupt(*_):
    global armed
    if armed:
        armed = False
        raise KeyboardInterrupt


def read(subscription):
    global armed
    take = subscription.take if CONTROL else functools.partial(subscription.take)
    got, interruptions, end = [], 0, time.monotonic() + 8
    signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
    while got[-1:] != [COUNT - 1] and time.monotonic() < end:
        batch = []
        try:
            armed = True
            batch = take(**OPTIONS)
            armed = False
        except KeyboardInterrupt:
            interruptions += 1
        got += [message.value for message in batch]
    signal.setitimer(signal.ITIMER_REAL, 0)
    if not got:
        raise Trouble("nothing came")
    return got[-1] + 1 - len(got), interruptions


def scenario(rig):
    if sys.version_info < (3, 12):
        raise Trouble("it needs Python 3.12")
    os.environ.pop("PYTHONPATH", None)  # The nodes run Python 3.11.
    rig.write("ledger.py", books.MODULE)
    rig.write("fed.toml", books.FILE % "node")
    rig.create(1)
    rig.ask("publish", "gate", input="".join(f"{number}\n" for number in range(COUNT)))
    signal.signal(signal.SIGALRM, interrupt)
    lost = interruptions = 0
    with tw.Client(cluster="cluster.toml") as client:
        for _ in range(6):
            with client.subscribe("ledger.booked", from_start=True, of=int) as subscription:
                more, again = read(subscription)
            lost, interruptions = lost + more, interruptions + again
    return lost > 0, f"{interruptions} interruptions skipped {lost} messages"


main(scenario, in_memory=True)
