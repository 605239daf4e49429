"""Commands are over the message_size_limit of Mosquitto. How does the bridge count them?"""
import json
import time

from rig import CONTROL, main, text
from mq import BROKER, Device, bridge, broker

MODULE = """
import tagwarden as tw

class Ledger(tw.Federate):
    reading = tw.Input(int)
    booked = tw.Output(int)

    @tw.on(reading, writes=[booked])
    def book(self, reading: int) -> None:
        self.booked.set(reading)
"""
FILE = """name = "quay"
module = "quay.py"
ingress.meter = { %s }
federate.ledger = { type = "Ledger"%s }
connect = [{ from = "meter.out", to = "ledger.reading" }]
"""


def test(rig):
    rig.create(
        FILE % ("", ""),
        files={
            "quay.py": MODULE,
            "bridge.toml": BROKER + '[[out]]\nport = "ledger.booked"\ntopic = "order"\ndeadline = "5s"\n',
        },
    )
    rig.start_all(), broker(rig, "" if CONTROL else "message_size_limit 8\n")
    running, got = bridge(rig), Device().listen("order")
    rig.must("publish", "meter", lines=[1, 10**12, 10**13, 2]), time.sleep(3)
    running.terminate(), running.wait(10)
    counts = json.loads(next(line for line in text("bridge.log").splitlines() if line.startswith("{")))
    return counts["sent"] > len(got), f"the device got {len(got)} of 4 commands; the bridge counts {counts}"


main(test)
