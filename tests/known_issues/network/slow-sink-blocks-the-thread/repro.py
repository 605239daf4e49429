"""A sink takes 2 ms for each message. Its lidar's node is down for 30 s, and comes back. In the control the
sink takes no time."""
import time

from rig import Rig, main, until  # noqa: E402

TOML = """federate.lidar = { type = "Lidar", pin = 2 }
connect = [{ from = "lidar", to = "guard" }, { from = "guard", to = "drive", together = true }]
federate.guard = { type = "Reflex" }
federate.drive = { type = "Drive", params = { file = "drive", work_us = %d }, cost = "2ms" }
"""


def run(control):
    with Rig(TOML % (0 if control else 2000)) as r:

        def deposed():
            return sum(r.log(i).count("no longer leads") for i in range(2))

        r.boot()
        r.kill(2)
        time.sleep(30)
        before, began = deposed(), time.time()
        r.start(2)
        if not until(lambda: any(not d.blind and d.lag < 0.1 for d in r.decisions("drive", began)), 120):
            raise RuntimeError("it did not catch up")
        took = time.time() - began
        time.sleep(8)
        got, lost = r.decisions("drive", began), deposed() - before
        again = len(got) - len({d.tag for d in got})
        return (
            lost > 0 and again > 1000,
            f"it caught up in {took:.0f} s; leaders deposed: {lost}; messages given again: {again}",
        )


main(run)
