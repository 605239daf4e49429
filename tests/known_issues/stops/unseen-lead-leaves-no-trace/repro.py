"""A pilot's node runs alone, 4 s ahead, and stays down for that long, while its host boots. Control: no boot.

A boot voids the node's file `clock`, so deleting that stands in for one.
"""
import glob
import os
import signal
import time

import clocks
import drives
import rig


def scenario():
    cluster = clocks.Cluster()
    drives.create(pilot="a", drive="c", deadline="2s", more="copies = 1\n")
    cluster.init()
    cluster.start()
    time.sleep(2)
    origin = min(at - tag for at, what, tag in drives.calls() if what == "fresh")
    cluster.end("abc", signal.SIGKILL)
    cluster.set_clock("a", 4)
    cluster.start("a", wait=False)
    time.sleep(3)
    cluster.end("a", signal.SIGKILL)
    died = time.time()
    cluster.set_clock("a", 0)
    if not rig.CONTROL:
        os.remove(*glob.glob("**/a/clock", recursive=True))
        rig.write("a.clock.boot", "another-boot")
    cluster.start("bc", wait=False)
    time.sleep(4.1)
    cluster.start("a")
    time.sleep(2)
    old = [
        (what, at - (origin + tag - 4))
        for at, what, tag in drives.calls(died)
        if what != "safe" and died - 2 < origin + tag - 4 < died - 0.5
    ]
    if not old:
        raise rig.Broken("nothing that the pilot made while it was alone was delivered")
    ages = [age for what, age in old if what == "fresh"]
    return bool(ages), (
        f"{len(ages)} of {len(old)} commands that were made while the pilot's node was ahead were given as "
        f"fresh, up to {max(ages, default=0):.1f} s old, with a deadline of 2 s"
    )


rig.main(scenario)
