"""A ledger waits for a silent client whose port shares a shard with a busy port.
--control: the silent port is on another node."""
import contextlib
import json
import os
import subprocess
import threading
import time

from rig import CONTROL, Cluster, connect, end, isolate, stored

isolate()
c = Cluster(
    f"""
retention.quota = "16MiB"
[ingress.feed]
pin = 0
[ingress.gate]
tags = "client"
pin = {2 if CONTROL else 0}
[federate.ledger]
type = "Join"
pin = 1
"""
    + connect(("feed.out", "ledger.in"), ("gate.out", "ledger.in")),
    disk="300M",
)
c.start()
c.ready()
publisher = c.spawn("publish", "feed", "--timeout", "600s", stdin=subprocess.PIPE)


def feed():
    with contextlib.suppress(OSError):
        while True:
            os.write(publisher.stdin.fileno(), json.dumps({"n": 1, "data": "x" * 200_000}).encode() + b"\n")
            time.sleep(0.01)


threading.Thread(target=feed, daemon=True).start()
most, until = 0, time.time() + 26
while time.time() < until:
    status = c.show()
    most = max([most] + [stored(s) >> 20 for s in status["shards"]])
    time.sleep(2)
time.sleep(2)
publisher.kill()
spoke = c.run("publish", "--timeout", "15s", input='{"port": "gate", "end": true}\n')
well = c.wait_until(
    lambda s: all(x["leader"] and x["lag_ns"] < 2e9 and not x["hold"] for x in s["shards"]), 20
)
c.show()
end(
    1 if most > 96 or spoke.returncode or not well else 0,
    (
        f"with a quota of 16 MiB a log reached {most} MiB; the awaited client's publish then exited with"
        f" {spoke.returncode}, and the ledger {'caught up' if well else 'did NOT catch up'}"
    ),
)
