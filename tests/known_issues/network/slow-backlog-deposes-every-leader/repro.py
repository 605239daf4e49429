"""A `complete` book needs 200 ms, as declared, for a reading that comes every 600 ms. The meter's node is
down for 40 s.  That leaves about 14 s of work. The control has the same load and outage, in steps of 5 ms."""
import time

from rig import Rig, main  # noqa: E402

TOML = """federate.meter = {{ type = "Lidar", pin = 3, timers.tick.period = "{period}ms" }}
federate.book = {{ type = "Reflex", params.work_us = {cost}000, cost = "{cost}ms", complete = true }}
federate.drive = {{ type = "Drive", params.file = "booked" }}
connect = [{{ from = "meter", to = "book" }}, {{ from = "book", to = "drive", together = true }}]
"""


def run(control):
    cost = 5 if control else 200
    with Rig(TOML.format(cost=cost, period=3 * cost), nodes=4) as r:

        def takeovers():
            return sum(r.log(i).count("info: leads") for i in range(3))

        r.boot()
        r.kill(3)
        time.sleep(2)
        if not r.decisions("booked") or r.decisions("booked")[-1].lag > 1:
            raise RuntimeError("the book does not keep up before the fault")
        time.sleep(38)
        before, began = takeovers(), time.time()
        r.start(3)
        while time.time() < began + 70 and not any(d.lag < 1 for d in r.decisions("booked", began)):
            time.sleep(0.5)
        took, got = time.time() - began, r.decisions("booked", began)
        walls = [began] + [d.wall for d in got] + [time.time()]
        gap = max(b - a for a, b in zip(walls, walls[1:]))
        deposed = sum(r.log(i).count("no longer leads") for i in range(3))
        said = (
            f"{took:.0f} s after the restart the book was"
            f" {time.time() - got[-1].wall + got[-1].lag if got else 110:.0f} s behind; leaders deposed:"
            f" {deposed}, takeovers: {takeovers() - before}; the longest time with no result: {gap:.0f} s"
        )
        return took > 45 and deposed > 0 and gap > 10, said


main(run)
