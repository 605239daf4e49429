"""A pilot's node is 3 s ahead, and is restarted right. `client.age` of its commands falls by that lead."""
import signal
import time

import tagwarden as tw

import clocks
import drives
import rig


def scenario():
    cluster = clocks.Cluster()
    drives.create(pilot="a", drive="c")
    cluster.init()
    cluster.start()
    time.sleep(1)
    cluster.end("a")
    cluster.set_clock("a", 0 if rig.CONTROL else 3)
    cluster.start("a")
    time.sleep(2)
    with tw.Client(cluster="cluster.toml") as client:
        commands = client.subscribe("pilot.go")
        for _ in range(100):
            tag = commands.next(10).tag
        received, first = time.monotonic(), client.age(tag) / 1e9
        cluster.end("a", signal.SIGKILL)
        cluster.set_clock("a", 0)
        cluster.start("a")
        time.sleep(max(0, received + 6 - time.monotonic()))
        held, age = time.monotonic() - received, client.age(tag) / 1e9
    return age < held - 1, (
        f"a command that the client got {held:.1f} s ago, at an age of {first:.2f} s, now has {age:.2f} s"
    )


rig.main(scenario)
