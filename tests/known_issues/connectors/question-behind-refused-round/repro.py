"""A ledger waits for a silent meter until its shard is full. The bridge gets a note and the meter's
progress in one round.

With --control the progress comes 2 s after the note, so in a later round.
"""
import json
import signal
import time

import tagwarden as tw
from rig import CONTROL, confirmed, main, until

MODULE = """
import tagwarden as tw

class Ledger(tw.Federate):
    note = tw.Input(str)
    reading = tw.Input(int)
    booked = tw.Output(str)

    @tw.on(note, writes=[booked])
    def book(self, note: str) -> None:
        if len(note) < 100:
            self.booked.set(note)

    @tw.on(reading, writes=[booked])
    def read(self, reading: int) -> None:
        self.booked.set(str(reading))
"""
FILE = """
module = "ledger.py"
retention = { quota = "8MiB", replay_window = "1s" }
ingress.gate.tags = "node"
ingress.meter = { tags = "client", max_ahead = "1s" }
federate.ledger.type = "Ledger"
connect = [{ from = "gate", to = "ledger.note" }, { from = "meter", to = "ledger.reading" }]
"""
ROUTES = ('[[in]]\ntopic = "gate"\nport = "gate"\n'
          '[[in]]\ntopic = "meter"\nport = "meter"\nformat = "envelope"\n')


def scenario(rig):
    rig.write("ledger.py", MODULE)
    rig.write("fed.toml", FILE)
    rig.create(1)
    rig.broker()
    bridge, device, booked = rig.bridge(ROUTES), rig.device(), rig.tail("ledger.booked")
    client = tw.Client(cluster="cluster.toml")
    filler = client.publisher()
    gate, since = filler.port("gate"), time.monotonic()
    while time.monotonic() < since + 3:
        if gate.try_publish("x" * 500_000) is not None:
            since = time.monotonic()
        time.sleep(0.02)

    def progress():
        return json.dumps({"progress": f"{client.now()}ns"})

    bridge.send_signal(signal.SIGSTOP)  # Only to make sure that it reads both at once.
    confirmed(device, "gate", ['"a"'])
    if not CONTROL:
        confirmed(device, "meter", [progress()])
    time.sleep(0.1)
    bridge.send_signal(signal.SIGCONT)
    time.sleep(2)
    for count in range(1, 41):
        confirmed(device, "meter", [progress()])
        if until(booked, 0.5):
            return False, f"the note was booked after {count} more reports of the meter"
    return True, "the note is not booked after 20 s, though the meter has reported its progress 40 times"


main(scenario, in_memory=True)
