"""A vouch in a vacancy under 0.3.0, which is installed in $TAGWARDEN_OLD_PREFIX, and a lost disk after an
upgrade.

--control: n0 is cut off before n2's place has become vacant. All else is the same.
"""
import rig
import os
import signal
import time

from rig import CONTROL, HERE, PREFIX, Rig, TW, main, must, need, say, until

BASE = os.environ.get("TAGWARDEN_OLD_PREFIX", "")
rig.PREFIX, rig.TW = BASE, BASE + "/bin/tagwarden"

FILE = """retention.replay_window = "forever"
[ingress.gate]
[federate.book]
type = "Book"
[[connect]]
from = "gate.out"
to = "book.in"
"""


def run():
    with Rig(FILE) as r:

        def send(first, count):
            if r.publish("gate", first, count, timeout="15s") != count:
                raise RuntimeError(f"{first} was not saved: " + r.text())
            say(f"saved {first} to {first + count - 1}")

        def booked(name):
            tail = r.spawn("tail", "book.out", "--from-start", out=name)
            time.sleep(2)
            tail.kill()
            return {line["value"]["count"]: line["value"]["n"] for line in r.lines(name)}

        must(
            *"g++ -std=c++20 -O1 -shared -fPIC -fvisibility=hidden".split(),
            f"-I{PREFIX}/include",
            HERE + "/module.cpp",
            "-o",
            r.dir + "/new.so",
        )
        r.begin()
        send(1, 20)
        r.kill(2)
        time.sleep(0 if CONTROL else 5)
        r.plug(0, False)
        say(
            "n2 crashed, and n0 is cut off. n2 returns with its own disk, and is vouched for, as `status`"
            " advises"
        )
        r.start(2, "--vouch")
        send(21, 10)
        before = booked("before")
        stop = r.tw("stop", "--timeout", "20s")
        say("stop:", stop.returncode, stop.stdout, stop.stderr)
        need(lambda: not r.alive(1) and not r.alive(2), 20, "the stop")
        r.kill(0)
        say("all hosts are upgraded. n0 is still cut off")
        rig.TW = TW
        os.rename(r.dir + "/new.so", r.dir + "/m.so")
        r.start(0, "--vouch"), r.start(1), r.start(2)
        send(100, 1)
        say("n1 and n2 crash. n1's disk is replaced, and both start again")
        r.kill(1), r.kill(2)
        r.replace(1)
        r.start(1), r.start(2)
        time.sleep(3)
        say("n0's cable is plugged in again")
        r.plug(0, True)
        if not (healthy := until(r.whole, 20)) and not any(
            shard.get("leader") for shard in r.status()["shards"]
        ):
            say("the shards wait for an operator, as they may. n2 is vouched for again")
            r.kill(2, signal.SIGTERM), r.start(2, "--vouch")
            healthy = until(r.whole, 15)
        send(31, 1)
        after = booked("after")
        if 1 not in after:
            raise RuntimeError("the replay window has passed")
        lost = sorted(set(range(1, 31)) - set(after.values()))
        return (
            bool(lost),
            (
                f"saved messages that are gone: {lost}; booking 21 was of message {before.get(21)}, and is"
                f" now of {after.get(21)}; `status --copies` {'exits with 0' if healthy else 'fails'}"
            ),
        )


main(run)
