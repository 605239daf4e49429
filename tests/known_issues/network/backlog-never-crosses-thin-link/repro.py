"""A `complete` book reads a meter over a line that has room to spare. Its node is down for 8 s. The control
has no outage.  With --burst the line has 100 Mbit/s, there is one copy, and ten cameras send 1 MB each every
4 s."""
import sys
import time

from rig import Rig, main, until  # noqa: E402

BURST = "--burst" in sys.argv
TOML = (
    """federate.meter = { type = "Lidar", pin = 0, params.bytes = 1000 }
federate.book = { type = "Reflex", pin = 1, complete = true }
federate.drive = { type = "Drive", params.file = "booked", pin = 1 }
"""
    + (
        """
federate.camera = { type = "Lidar", count = 10, pin = 0, params.bytes = 1000000, timers.tick.period = "4s" }
federate.look = { type = "Reflex", count = 10, pin = 1 }
[[connect]]
from = "camera"
to = "look"
"""
        if BURST
        else ""
    )
    + """[[connect]]
from = "meter"
to = "book"
[[connect]]
from = "book"
to = "drive"
"""
)
MBIT = 100 if BURST else 5


def run(control):
    with Rig(TOML, cluster="copies = 1\n" if BURST else "") as r:

        def line(mbit):  # The port of the switch that leads to n1.
            r.shell(f"tc qdisc replace dev v1 root tbf rate {mbit}mbit burst 20k latency 50ms")

        def load(seconds):
            def sent():
                return int(r.shell("tc -s qdisc show dev v1").split("Sent ")[1].split()[0])

            before = sent()
            time.sleep(seconds)
            return (sent() - before) * 8 / seconds / 1e6

        def newest():
            return max(d.n for d in r.decisions("booked"))

        def current():
            return any(d.lag < 0.5 for d in r.decisions("booked", time.time() - 1))

        r.prepare()
        line(MBIT)
        r.boot()
        calm = load(4)
        if not until(current, 10):
            raise RuntimeError("the book does not keep up before the fault")
        if not control:
            r.kill(1)
        time.sleep(8)
        if not control:
            r.start(1)
        if until(current, 25):
            return False, f"the book is up to date; the calm load is {calm:.1f} of {MBIT} Mbit/s"
        before = newest()
        busy = load(30)
        if newest() > before:
            return False, f"the book is behind, but moves: {newest() - before} readings in 30 s"
        why = r.tw("why", "book").stdout.split("Cause: ")[-1].split("\n")[0]
        line(1000)
        cured = until(current, 10)
        line(MBIT)
        time.sleep(6)
        if not cured or not until(current, 10):
            raise RuntimeError("a faster line does not cure it, so this is something else")
        return (
            True,
            (
                "from 25 s to 55 s after the restart the book got 0 of 3,000 readings, while the line"
                f" carried {busy:.1f} of {MBIT} Mbit/s (calm load: {calm:.1f}). `why`: {why} After a moment"
                f" at 1 Gbit/s it keeps up at {MBIT} Mbit/s again."
            ),
        )


main(run)
