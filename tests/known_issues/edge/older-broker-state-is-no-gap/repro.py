"""Mosquitto crashes and comes back with an older state. Does the bridge tell of the gap?"""
import signal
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
            "bridge.toml": BROKER + '[[in]]\nport = "meter"\ntopic = "meter"\nid = "."\n',
        },
    )
    default = "autosave_on_changes false\nautosave_interval 1800\n"
    rig.start_all()
    mosquitto, running = broker(rig, default), bridge(rig)
    Device().send("meter", 0), time.sleep(1)
    mosquitto.send_signal(signal.SIGUSR1), time.sleep(1)  # Its half-hourly save.
    running.terminate(), running.wait(10)
    meter = Device()
    for number in range(1, 10):
        meter.send("meter", number)
    (mosquitto.terminate if CONTROL else mosquitto.kill)(), mosquitto.wait()
    broker(rig, default)
    running = bridge(rig)
    Device().send("meter", 10), time.sleep(2)
    running.terminate(), running.wait(10)
    got = [value for _, value in rig.saved("meter.out")]
    told = '"gaps":0' not in text("bridge.log") or " gap" in text("bridge.log")
    return (
        got != list(range(11)) and not told,
        f"the broker confirmed 0 to 10, and {got} are saved; the bridge said {text('bridge.log')!r}",
    )


main(test)
