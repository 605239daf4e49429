"""Two folders are put back from a trial that had given up the place of the third.

--control: the folders never ran in a trial, and only one is put back.
"""
import shutil
import time

from rig import CONTROL, Rig, main, must, need, until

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

        def each(do):
            for i in range(3):
                do(i)

        def copy(source, to):
            shutil.rmtree(to, ignore_errors=True)
            must("cp", "-a", source, to)

        def up():
            each(r.start), need(r.whole, 20, "health")

        def send(first):
            if r.publish("gate", first, 5) != 5:
                raise RuntimeError("not saved")

        r.begin()
        send(1)
        each(r.kill)
        each(lambda i: copy(r.folder(i), f"{r.dir}/old{i}"))
        up()
        send(6)
        each(r.kill)
        each(lambda i: (copy(r.folder(i), f"{r.dir}/real{i}"), copy(f"{r.dir}/old{i}", r.folder(i))))
        for trial in range(0 if CONTROL else 4):
            up()
            if trial == 3:
                r.kill(0), time.sleep(5)
            each(r.kill)
        for i in (0, 1) if CONTROL else (0,):
            copy(f"{r.dir}/real{i}", r.folder(i))
        each(r.start)
        if not until(r.whole, 8):
            r.kill(0), r.start(0, "--vouch")
        healthy = until(r.whole, 8)
        if not any(shard.get("leader") for shard in r.status()["shards"]):
            return False, "the shards wait for an operator"
        r.spawn("tail", "book.out", "--from-start", out="tail")
        need(lambda: r.lines("tail"), 10, "the bookings"), time.sleep(2)
        lost = sorted(set(range(1, 11)) - {line["value"]["n"] for line in r.lines("tail")})
        return bool(lost), f"saved messages that are not served: {lost}; healthy: {bool(healthy)}"


main(run)
