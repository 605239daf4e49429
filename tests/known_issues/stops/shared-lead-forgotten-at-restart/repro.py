"""All hosts are 3 s ahead, as under a wrong time server. The nodes end, the clocks are set right, and the
nodes start 4 s later, while commands wait on an `after`. No host boots.

Control: no clock is ahead. With --replicated the shards have three copies.
"""
import sys
import time

import clocks
import drives
import rig

AFTER, DEADLINE = 12, 0.5


def scenario():
    names = "abc"
    cluster = clocks.Cluster(names)
    drives.create(pilot="a", drive=names[-1], deadline="500ms", more="copies = 1\n")
    text = open("fed.toml").read() + f'after = "{AFTER}s"\n'
    if "--replicated" in sys.argv:
        text = text.replace('pin = "a"\ncopies = 1\n', "").replace("copies = 1\n", "")
    rig.write("fed.toml", text)
    cluster.init()
    cluster.set_clock(names, 0 if rig.CONTROL else 3)
    cluster.start()
    time.sleep(3)
    now = max(shard["now_ns"] for shard in cluster.status()["shards"]) / 1e9
    origin = time.time() - now
    cluster.end()
    cluster.set_clock(names, 0)
    time.sleep(4)
    cluster.start()
    time.sleep(max(0, origin + now + AFTER + 4 - time.time()))
    given = [(what, at - origin - tag) for at, what, tag in drives.calls()
             if what != "safe" and now - 2 < tag - AFTER < now]
    if not given:
        raise rig.Broken("no command was delivered")
    lags = [lag for what, lag in given if what == "fresh" and lag > DEADLINE + 0.5]
    return bool(lags), (f"{len(lags)} of {len(given)} commands were given as fresh up to "
                        f"{max(lags, default=0):.1f} s after they were due, with a deadline of {DEADLINE} s")


rig.main(scenario)
