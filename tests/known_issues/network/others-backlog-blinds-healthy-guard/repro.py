"""A guard reads a lidar that is always on time. 40 federates of its shard read a gateway, which is down for
20 s and comes back.  In the control 30 federates do the same amount of work."""
import time

from rig import Rig, main, until  # noqa: E402

TOML = """federate.gateway = { type = "Lidar", pin = 2 }
federate.tracker = { type = "Reflex", count = %d, params.work_us = %d, maxwait = "25ms", pin = 0 }
federate.log = { type = "Drive", params.file = "log", pin = 0, deadline = "40ms" }
federate.lidar = { type = "Lidar", pin = 1 }
federate.guard = { type = "Guard", maxwait = "25ms", pin = 0 }
federate.drive = { type = "Drive", params.file = "drive", pin = 0, deadline = "40ms" }
connect = [{ from = "gateway", to = "tracker" }, { from = "tracker[0]", to = "log" },
           { from = "lidar", to = "guard" }, { from = "guard", to = "drive" }]
"""


def run(control):
    with Rig(TOML % ((30, 40) if control else (40, 30))) as r:
        r.boot()
        r.kill(2)
        time.sleep(10)
        began = time.time()
        time.sleep(10)
        calm = sum(d.blind for d in r.decisions("drive", began))
        if calm > 30:
            raise RuntimeError("the guard is often blind before the gateway is back")
        began = time.time()
        r.start(2)
        if not until(lambda: any(d.lag < 0.1 for d in r.decisions("log", began)), 60):
            raise RuntimeError("the trackers did not catch up")
        took = time.time() - began
        time.sleep(1)
        got = r.decisions("drive", began)
        blind, verdicts = sum(d.blind for d in got), [
            h["verdict"] for h in r.history("tardy", "--federate", "guard")
        ]
        return (
            blind > 150,
            (
                f"the trackers caught up in {took:.1f} s. Meanwhile the guard was blind for {blind} ticks"
                f" ({calm} in the 10 s before), with a worst lag of {max(d.lag for d in got) * 1000:.0f} ms;"
                f" verdicts: { {v: verdicts.count(v) for v in set(verdicts)} }"
            ),
        )


main(run)
