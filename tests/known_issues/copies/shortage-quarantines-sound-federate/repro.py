"""The leader's host is short of memory for a while (RLIMIT_DATA, 16 MiB above its use). The other two have
plenty. Each step of the handler needs 40 MB.

--control: no limit. --files: it is short of descriptors instead.
"""
import sys
import time

from rig import CONTROL, Rig, main, need, say, until
import re
import resource

FILES = "--files" in sys.argv
LIMIT = resource.RLIMIT_NOFILE if FILES else resource.RLIMIT_DATA
FILE = """[ingress.gate]
[federate.book]
type = "Book"
params.ballast = 40000000
params.copies_ballast = true
[[connect]]
from = "gate.out"
to = "book.in"
"""


def run():
    with Rig(FILE) as r:
        r.begin()
        r.spawn("tail", "book.out", "--follow", "--from-start", out="booked")

        def booked(n):
            return any(line["value"]["n"] == n for line in r.lines("booked"))

        r.publish("gate", 1, 1), need(lambda: booked(1), 30, "the first booking")

        def use(i):
            return int(re.search(r"VmData:\s+(\d+)", open(f"/proc/{r.procs[i].pid}/status").read())[1]) << 10

        def quarantines():
            return re.findall(r".*is quarantined.*", "".join(map(r.log, r.members)))

        count = 1
        for i in {int(shard["leader"][1:]) for shard in r.status()["shards"]}:  # One at a time.
            was = resource.prlimit(r.procs[i].pid, LIMIT)
            if not CONTROL:
                resource.prlimit(r.procs[i].pid, LIMIT, (3 if FILES else use(i) + (16 << 20), was[1]))
            end = time.time() + 20
            while time.time() < end and not quarantines() and "has halted" not in r.log(i) and r.alive(i):
                r.publish("gate", count := count + 1, 1), time.sleep(0.2)
            resource.prlimit(r.procs[i].pid, LIMIT, was) if r.alive(i) else r.start(i)
            until(r.whole, 5)
        saved = r.publish("gate", count + 1, 1)
        goes_on = until(lambda: booked(count + 1), 20)
        say(r.text()[:700])
        return (
            not goes_on,
            f"with the limit lifted, a new message is saved: {bool(saved)}, and booked: {bool(goes_on)}; "
            + str(quarantines()[:1]),
        )


main(run)
