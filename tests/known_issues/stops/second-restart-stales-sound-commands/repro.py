"""A lone node ran 3 s ahead, and its clock is set right while it is down. It starts, and is restarted 2.5 s
later. The commands that this short process made by the right clock wait on an `after`.

Control: the second restart comes after 6 s.
"""
import time

import clocks
import drives
import rig

AFTER, DEADLINE = 12, 0.5


def scenario():
    cluster = clocks.Cluster("a")
    drives.create(pilot="a", drive="a", deadline="500ms", more="copies = 1\n")
    rig.write("fed.toml", open("fed.toml").read() + f'after = "{AFTER}s"\n')
    cluster.init()
    cluster.set_clock("a", 3)
    cluster.start()
    time.sleep(3)
    now = max(shard["now_ns"] for shard in cluster.status()["shards"]) / 1e9
    origin = time.time() + 3 - now
    cluster.end()
    cluster.set_clock("a", 0)
    time.sleep(4)
    began = time.time() - origin
    cluster.start(wait=False)
    time.sleep(6 if rig.CONTROL else 2.5)
    cluster.end()
    cluster.start()
    time.sleep(max(0, origin + began + AFTER + 3 - time.time()))
    on_time = [what for at, what, tag in drives.calls()
               if what != "safe" and 0.5 < tag - AFTER - began < 2 and at - origin - tag < DEADLINE / 2]
    if not on_time:
        raise rig.Broken("no command came on time")
    stale = on_time.count("stale")
    return stale > 0, (f"{stale} of {len(on_time)} commands that were made by the right clock, and came "
                       f"within {DEADLINE / 2} s of their tags, were called stale")


rig.main(scenario)
