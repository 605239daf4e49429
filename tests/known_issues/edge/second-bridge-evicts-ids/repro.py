"""Two bridges feed one port, each with an id. One crashes while the other goes on. Is a charge booked
twice?"""
import random
import signal
import time

from rig import CONTROL, main, text, until
from mq import BROKER, Device, broker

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
    import tagwarden as tw

    files = {
        f"{gate}.toml": (
            BROKER.replace("quay", gate) + f'[[in]]\ntopic = "gates/{gate}"\nport = "meter"\nid = "."\n'
        )
        for gate in ("north", "south")
    }
    rig.create(
        FILE % ("", ", complete = true") + 'subscriber.books.from = "ledger.booked"\n',
        files={"quay.py": MODULE, **files},
    )
    rig.start_all(), broker(
        rig, "autosave_on_changes false\nautosave_interval 1800\n"
    )  # It never fails here.

    def start(gate):
        log = open(f"{gate}.log", "w")
        process = rig.spawn(rig.command("mqtt", f"{gate}.toml"), stdout=log, stderr=log)
        assert until(lambda: "is ready" in text(f"{gate}.log") or process.poll(), 20), text(f"{gate}.log")
        return process

    north, south, gates = start("north"), start("south"), Device()
    if north.poll() == 1 or south.poll() == 1:
        return False, "a second bridge for the port is refused: " + text("north.log") + text("south.log")
    books, booked = tw.Client(cluster="cluster.toml").subscribe(durable="books"), []

    def await_booking(charge):
        while charge not in booked:
            came = books.take(1000, 20)
            assert came, f"{charge} is not booked"
            booked.extend(message.value for message in came)

    for crash in range(1, 21):
        first = crash * 10_000
        north.send_signal(signal.SIGSTOP)
        for charge in range(first, first + 1000):
            gates.send("gates/north", charge)
        north.send_signal(signal.SIGCONT)
        await_booking(first), time.sleep(random.random() / 200)
        north.kill(), north.wait()
        for charge in range(first + 5000, first + 5000 + (0 if CONTROL else 300)):
            gates.send("gates/south", charge)
        time.sleep(0.3) if CONTROL else await_booking(charge)
        north = start("north")
        gates.send("gates/north", first + 1000), await_booking(first + 1000)
        if len(booked) > len(set(booked)):
            break
    twice = len(booked) - len(set(booked))
    return (
        twice > 0,
        f"after {crash} crashes of one bridge, {twice} of {len(set(booked))} charges are booked twice",
    )


main(test)
