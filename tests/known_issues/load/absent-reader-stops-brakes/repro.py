"""A durable subscriber of a shard with deadlines stays away. --control: it is there."""
import subprocess
import time

from rig import CONTROL, Cluster, connect, end, isolate, stored

isolate()
c = Cluster(
    """
retention.quota = "16MiB"
[federate.lidar]
type = "Source"
params.bytes = 80000
[federate.brake]
type = "Watch"
maxwait = "20ms"
[subscriber.archive]
from = "lidar.out"
"""
    + connect(("lidar.out", "brake.in")),
    nodes=1,
    copies=1,
    disk="160M",
)
c.start()
c.ready()
if CONTROL:
    c.spawn("tail", "--durable", "archive", "--follow")
most = 0
for _ in range(18):
    time.sleep(2)
    most = max(most, stored(c.show()["shards"][0]) >> 20)
try:
    brakes = c.run("tail", "brake.out", "--count", "1", timeout=5).returncode == 0
except subprocess.TimeoutExpired:
    brakes = False
end(
    0 if brakes else 1,
    (
        f"with a quota of 16 MiB the log reached {most} MiB on a disk of 160; the brake"
        f" {'decides' if brakes else 'has STOPPED deciding'}"
    ),
)
