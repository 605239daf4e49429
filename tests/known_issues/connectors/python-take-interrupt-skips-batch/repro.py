"""Ctrl-C reaches a Python subscriber that is busy in `take`. --control: it comes while `take` waits."""
import os
import random
import signal
import subprocess
import sys
import traceback

import books
from rig import CONTROL, PREFIX, Trouble, main, until

TOTAL = 60_000
TRIALS = 150
PRESSER = """
import os, signal, sys, time
for line in sys.stdin:
    time.sleep(float(line))
    os.kill(int(sys.argv[1]), signal.SIGINT)
"""


def scenario(rig):
    sys.path.insert(0, f"{PREFIX}/lib/python3/dist-packages")
    import tagwarden as tw

    signal.signal(signal.SIGINT, signal.default_int_handler)
    booked = books.create(rig)
    client = tw.Client(cluster="cluster.toml")
    with client.subscribe("ledger.booked") as first:
        start = first.cursor
    with client.publisher() as publisher:
        publisher.port("gate").publish_many(range(TOTAL))
    until(lambda: len(booked()) == TOTAL, 30, "the bookings")
    presser = subprocess.Popen([sys.executable, "-c", PRESSER, str(os.getpid())], stdin=subprocess.PIPE,
                               bufsize=0)
    rig.started.append(presser)
    inside, gaps = 0, []
    for _ in range(20 if CONTROL else TRIALS):
        got = []
        with client.subscribe("ledger.booked", cursor=start) as subscription:
            while CONTROL and len(got) < TOTAL:
                got += subscription.take()
            try:
                presser.stdin.write(b"%f\n" % random.uniform(0.005, 0.03))
                while True:
                    got += subscription.take()
            except KeyboardInterrupt as error:
                # Only an interruption that came out of the library's own call is judged.
                if traceback.extract_tb(error.__traceback__)[-1].name != "take":
                    continue
            cursor = subscription.cursor
        inside += 1
        if len(got) == TOTAL:
            continue
        with client.subscribe("ledger.booked", cursor=cursor) as resumed:
            message = resumed.next(3)
        if skipped := (message.value if message else TOTAL) - len(got):
            gaps.append(skipped)
        if len(gaps) == 5:
            break
    if not inside:
        raise Trouble("no call of take was interrupted")
    return bool(gaps), (f"of {inside} interrupted calls of take, {len(gaps)} moved the cursor past messages "
                        f"that the program never got: {gaps}")


main(scenario)
