"""All clocks step back 1 s, as at a leap second. Then a node restarts while its commands wait on an `after`.

Its peers are frozen for its first 5 s. Control: they are not.
"""
import signal
import time

import clocks
import drives
import rig

AFTER, DEADLINE = 20, 0.5


def scenario():
    cluster = clocks.Cluster()
    drives.create(pilot="a", drive="a", deadline="500ms", more="copies = 1\n")
    # With shards of their own, the nodes hear each other.
    others = "".join(f'[federate.other_{n}]\ntype = "Pilot"\npin = "{n}"\n' for n in "abc")
    rig.write("fed.toml", open("fed.toml").read() + f'after = "{AFTER}s"\n' + others)
    cluster.init()
    cluster.start()
    time.sleep(3)
    now = max(shard["now_ns"] for shard in cluster.status()["shards"]) / 1e9
    origin = time.time() - now
    cluster.set_clock("abc", -1)
    time.sleep(2)
    cluster.end("a")
    time.sleep(3)
    frozen = [] if rig.CONTROL else [cluster.nodes[name] for name in "bc"]
    for node in frozen:
        node.send_signal(signal.SIGSTOP)
    cluster.start("a", wait=False)
    time.sleep(5)
    for node in frozen:
        node.send_signal(signal.SIGCONT)
    time.sleep(max(0, origin + now + AFTER + 3 - time.time()))
    on_time = [what for at, what, tag in drives.calls()
               if what != "safe" and now - 2 < tag - AFTER < now + 1.5 and at - origin - tag < DEADLINE / 2]
    if not on_time:
        raise rig.Broken("no command came on time")
    stale = on_time.count("stale")
    return stale > 0, (f"{stale} of {len(on_time)} commands that came within {DEADLINE / 2} s of their tags "
                       f"were called stale, with a deadline of {DEADLINE} s")


rig.main(scenario)
