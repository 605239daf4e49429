"""A pilot's node is 3 s ahead, and dies. The drive's node restarts, and forgets that lead."""
import signal
import time

import clocks
import drives
import rig


def scenario():
    cluster = clocks.Cluster()
    drives.create(pilot="a", drive="c", deadline="500ms", more="copies = 1\n")
    cluster.init()
    cluster.start()
    time.sleep(2)
    origin = min(at - tag for at, what, tag in drives.calls() if what == "fresh")
    cluster.end("a")
    cluster.set_clock("a", 3)
    cluster.start("a")
    time.sleep(4)
    cluster.end("a", signal.SIGKILL)
    died = time.time()
    if not rig.CONTROL:
        cluster.end("c", signal.SIGKILL)
        cluster.start("c", wait=False)
    time.sleep(5)
    old = [
        (what, at - (origin + tag - 3))
        for at, what, tag in drives.calls(died)
        if what != "safe" and origin + tag - 3 < died - 0.1
    ]
    if not old:
        raise rig.Broken("nothing that was waiting was delivered")
    ages = [age for what, age in old if what == "fresh"]
    return bool(ages), (
        f"{len(ages)} of {len(old)} commands that were made while the pilot's node was ahead were given as "
        f"fresh, up to {max(ages, default=0):.1f} s old, with a deadline of 0.5 s"
    )


rig.main(scenario)
