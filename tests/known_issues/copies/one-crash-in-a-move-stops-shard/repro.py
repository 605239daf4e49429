"""One node crashes just as another's copy changes hands. --control: it crashes 3 s later."""
import re
import os
import signal
import time

from rig import CONTROL, Rig, main, need, say, until

FILE = """[ingress.gate]
[federate.book]
type = "Book"
[[connect]]
from = "gate.out"
to = "book.in"
"""


def run():
    with Rig(FILE, 5) as r:

        def leader():
            return r.status()["shards"][0].get("leader")

        r.begin()
        if r.publish("gate", 1, 10) != 10:
            raise RuntimeError("nothing was saved")
        leads, leaves, stays = (int(c["node"][1:]) for c in r.status()["shards"][0]["copies"])
        r.members.remove(leaves)
        r.write_cluster()
        r.spawn("apply", r.fed, out="apply")
        new = int(
            need(
                lambda: re.search(r"shard 0: the copy on \w+ moves to n(\d)", r.log(leads)),
                20,
                "the move",
                0.001,
            )[1]
        )
        time.sleep(3 if CONTROL else float(os.environ.get("AFTER", 0)))
        r.kill(stays)
        say(f"the copy of n{leaves} moves to n{new}, and n{stays} is killed")
        time.sleep(3)
        if until(leader, 25) and r.publish("gate", 11, 1):
            return False, "the shard goes on after one crash"
        print(r.text())
        for node in (new, leads):
            r.kill(node, signal.SIGTERM)
            r.start(node, "--vouch")
            if until(leader, 5):
                return True, f"after one crash, shard 0 had no leader for 28 s, until n{node} was vouched for"
        return (
            True,
            (
                "after one crash, shard 0 had no leader for 28 s, and has none after a vouch for both of its"
                " live copies"
            ),
        )


main(run)
