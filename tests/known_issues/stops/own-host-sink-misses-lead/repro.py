"""A host that runs a pilot and its drive is 4 s ahead, and is set right while commands wait for their tags.

Control: the drive is on another host.
"""
import time

import tagwarden as tw

import clocks
import drives
import rig

AFTER, DEADLINE = 5, 0.5


def scenario():
    cluster = clocks.Cluster()
    drives.create(pilot="a", drive="b" if rig.CONTROL else "a", deadline="500ms")
    # With shards of their own, b and c hear each other, and so do not follow a's time.
    others = "".join(f'[federate.other_{n}]\ntype = "Pilot"\npin = "{n}"\n' for n in "bc")
    rig.write("fed.toml", open("fed.toml").read() + f'after = "{AFTER}s"\n' + others)
    cluster.init()
    cluster.start()
    time.sleep(1)
    cluster.end("a")
    cluster.set_clock("a", 4)
    cluster.start("a")
    time.sleep(1)
    # The true time by which each command was due, since a subscriber had it `AFTER` earlier.
    due = {}
    with tw.Client(cluster="cluster.toml") as client:
        commands = client.subscribe("pilot.go")

        def watch(seconds):
            end = time.time() + seconds
            while time.time() < end:
                if message := commands.next(0.1):
                    due[round(message.tag.time / 1e6) + AFTER * 1000] = time.time() + AFTER

        watch(4)
        cluster.set_clock("a", 0)
        watch(14)
    given = [(what, at - due[round(tag * 1e3)]) for at, what, tag in drives.calls()
             if round(tag * 1e3) in due]
    old = [(what, lag) for what, lag in given if lag > DEADLINE + 0.5]
    if not old:
        raise rig.Broken("no late command was delivered")
    lags = [lag for what, lag in old if what == "fresh"]
    return bool(lags), (
        f"{len(lags)} of {len(old)} commands that were over 1 s late were given as fresh, up to "
        f"{max(lags, default=0):.1f} s after they were due, with a deadline of {DEADLINE} s"
    )


rig.main(scenario)
