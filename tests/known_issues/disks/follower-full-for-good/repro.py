"""A durable subscriber is away while 250 MB are published, and then reads them all. One follower has a 220
MiB disk, and the others plenty. --control gives the small disk to the leader as well. Needs root and loop
devices."""
import shutil
import time

from rig import Rig, main, until


def run(control):
    with Rig(
        """retention.replay_window = "2s"
[ingress.gate]
[federate.adder]
type = "Adder"
[[connect]]
from = "gate.out"
to = "adder.in"
[[together]]
federates = ["gate", "adder"]
[subscriber.books]
from = "gate.out"
"""
    ) as r:
        for i in [0, 2] if control else [2]:
            r.mount(i, 220)
        r.init()
        r.start_all()
        assert until(r.healthy, 30), r.log(0)
        saved = 0
        while saved < 2500:
            got, said = r.publish("gate", saved + 1, 50, 100_000, "4s")
            saved += got
            if got < 50:
                print(said.splitlines()[-1])
                break
            time.sleep(0.3)
        print(r.tw("status").stdout)
        read = r.tw(
            "tail", "--durable", "books", "--count", str(saved), "--timeout", "15s", timeout=60
        ).stdout.count("\n")
        r.spawn("tail", "--durable", "books", "--follow", out="books")
        if until(r.healthy, 40):
            return False, f"{read} of {saved} read, and healthy again"
        print(r.tw("status").stdout)
        logs = [c["stored_bytes"] >> 20 for c in r.status()["shards"][0]["copies"]]
        return (
            True,
            (
                f"{read} of {saved} read; 40 s later the three logs have {logs} MiB, n2 has "
                f"{shutil.disk_usage(r.disk(2)).free >> 20} MiB free, and a new message is "
                f"{'saved' if r.publish('gate', 0, 1, 0, '3s')[0] else 'not saved'}"
            ),
        )


main(run)
