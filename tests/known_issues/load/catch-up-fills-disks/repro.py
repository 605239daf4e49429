"""All three nodes are down for 40 s. Their disks have about nine times what they need in calm. --control: 1
s."""
import time

from rig import CONTROL, Cluster, connect, end, isolate

isolate()
c = Cluster(
    """
retention.quota = "16MiB"
retention.replay_window = "1s"
[federate.lidar]
type = "Source"
count = 3
params.bytes = 20000
[federate.guard]
type = "Watch"
count = 3
maxwait = "40ms"
[[together]]
each = ["lidar", "guard"]
[[apart]]
federates = "guard"
"""
    + connect(("lidar.out", "guard.in", "all_pairs = true")),
    disk="400M",
)
c.start()
c.ready()
time.sleep(4)
calm = max(c.used(i) for i in range(3))
c.kill(0, 1, 2)
time.sleep(1 if CONTROL else 40)
c.start()
time.sleep(3)
if c.wait_until(lambda s: s["healthy"] and all(x["lag_ns"] < 1e9 for x in s["shards"]), 45):
    end(0, "it caught up")
status = c.show()
full = sum(bool(copy.get("disk_full")) for s in status["shards"] for copy in s["copies"])
lag = max(s.get("lag_ns", 0) for s in status["shards"]) / 1e9
end(
    1 if full or lag > 5 else 0,
    (
        f"{calm} MiB a disk in calm; 48 s after the restart, disks {[c.used(i) for i in range(3)]} of 400"
        f" MiB, {full} of 9 copies have a full disk, and the guards are {lag:.0f} s behind"
    ),
)
