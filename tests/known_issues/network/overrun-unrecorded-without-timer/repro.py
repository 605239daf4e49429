"""A federate with a maxwait of 25 ms and no timer reads a punctual lidar. Its node is paused for 2 s.  With
--slow a neighbour's reaction takes 400 ms instead. The control has the same pause, and a federate that has a
timer."""
import signal
import sys
import time

from rig import TW, Rig, main, sh  # noqa: E402

SLOW = "--slow" in sys.argv
TOML = """federate.lidar = { type = "Lidar", pin = 0 }
federate.guard = { type = "%s", maxwait = "25ms", pin = 1 }
federate.drive = { type = "Drive", params.file = "drive", pin = 1, deadline = "40ms" }
federate.rare = { type = "Lidar", timers.tick.period = "3s", pin = 0 }
federate.slow = { type = "Reflex", params.work_us = %d, maxwait = "25ms", pin = 1 }
connect = [{ from = "lidar", to = "guard" }, { from = "guard", to = "drive" }, { from = "rare", to = "slow" }]
"""


def run(control):
    with Rig(TOML % ("Guard" if control else "Reflex", 400_000 if SLOW else 0)) as r:
        r.boot()
        first = r.decisions("drive")[-1].tag * 1e9
        if not SLOW:
            r.nodes[1].send_signal(signal.SIGSTOP)
            time.sleep(2)
            r.nodes[1].send_signal(signal.SIGCONT)
        time.sleep(7)
        if r.tw("stop", "--timeout", "20s").returncode:
            raise RuntimeError("the stop failed")

        def times(federate, kinds):
            return {
                h["tag"]["time_ns"]: h["clock_ns"]
                for h in r.history(kinds, "--federate", federate)
                if h["tag"]["time_ns"] > first
            }

        sent, recorded = times("lidar", "step"), times("guard", "overrun,holding,timeout,tardy")
        # Only tags that the lidar ran on time, and that the guard began over 100 ms past its maxwait.
        late = {
            tag: ran - tag
            for tag, ran in times("guard", "step").items()
            if ran - tag > 125e6 and sent.get(tag, ran) - tag < 10e6
        }
        if len(late) < 20:
            raise RuntimeError("the guard was not late")
        missing = [tag for tag in late if tag not in recorded]
        return (
            len(missing) > len(late) / 2,
            (
                f"the guard began {len(late)} tags 125 to {max(late.values()) / 1e6:.0f} ms after their time,"
                f" and {len(missing)} have no record. `incidents`:"
                f" {sh(TW, 'incidents', 'data').stdout.splitlines()[0]}. `verify`:"
                f" {sh(TW, 'verify', 'data').stdout.strip()}"
            ),
        )


main(run)
