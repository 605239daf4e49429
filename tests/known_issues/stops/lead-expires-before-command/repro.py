"""Commands that were made 4 s ahead wait for over ten minutes, and the drive's node restarts near the end.

Control: they wait for nine minutes. All clocks skip most of the wait together, unless `--wait` is given.
"""
import sys
import time

import clocks
import drives
import rig

GAP = 520 if rig.CONTROL else 604
AFTER = GAP + 26


def scenario():
    cluster = clocks.Cluster()
    drives.create(pilot="a", drive="c", deadline="500ms")
    # With shards of their own, b and c hear each other, and so do not follow a's time.
    others = "".join(f'[federate.other_{n}]\ntype = "Pilot"\npin = "{n}"\n' for n in "bc")
    rig.write("fed.toml", open("fed.toml").read() + f'after = "{AFTER}s"\n' + others)
    cluster.init()
    cluster.start()
    time.sleep(1)
    origin = time.time() - max(shard["now_ns"] for shard in cluster.status()["shards"]) / 1e9
    cluster.end("a")
    cluster.set_clock("a", 4)
    cluster.start("a")
    time.sleep(1)
    began = time.time()
    time.sleep(3)
    ended = time.time()
    cluster.set_clock("a", 0)
    time.sleep(10)
    skipped = 0 if "--wait" in sys.argv else GAP
    cluster.set_clock("abc", skipped)
    time.sleep(GAP - skipped + 3)
    cluster.end("c")
    cluster.start("c")
    time.sleep(max(0, ended + AFTER - skipped + 5 - time.time()))
    late = [(what, at + skipped - (origin + tag - 4)) for at, what, tag in drives.calls()
            if what != "safe" and began < origin + tag - 4 - AFTER < ended]
    if not late:
        raise rig.Broken("nothing that was waiting was delivered")
    lags = [lag for what, lag in late if what == "fresh"]
    return bool(lags), (
        f"{len(lags)} of {len(late)} commands that were made while the pilot's node was ahead were given as "
        f"fresh, up to {max(lags, default=0):.1f} s after they were due, with a deadline of 0.5 s"
    )


rig.main(scenario)
