"""A shard is held at the limit of its followers' disks. Its leader, which has room, restarts six times.

--control: nothing is killed.
"""
# Needs root.
import subprocess
import time

from rig import CONTROL, Cluster, connect, end, isolate

isolate()
c = Cluster(
    """
retention.quota = "16MiB"
retention.replay_window = "1s"
[federate.radar]
type = "Source"
[federate.mapper]
type = "Watch"
params.bytes = 100000
maxwait = "20ms"
[federate.guard]
type = "Watch"
maxwait = "20ms"
[subscriber.books]
from = "mapper.out"
[[together]]
federates = ["radar", "mapper", "guard"]
"""
    + connect(("radar.out", "guard.in"), ("radar.out", "mapper.in")),
    disk="160M",
)
subprocess.run(["mount", "-o", "remount,size=1G", c.folder(0)], check=True)
c.start()
c.ready()
if not c.wait_until(lambda s: s["shards"][0].get("lag_ns", 0) > 5e9, 60):
    end(3, "the shard was never held")
held = c.used(1)
for _ in range(6):
    if not CONTROL:
        c.kill(0)
        time.sleep(1)
        c.start(0)
    time.sleep(4)
    c.show()
end(int(c.used(1) > held + 20), f"a follower's disk went from {held} to {c.used(1)} of 160 MiB")
