"""A sink's device is away, and its shard is held on three equal disks. Its leader restarts until the disks
are full, or 70 times. Does it go on once the device is back? --control: nothing is killed.
"""
# Needs root.
import os
import tempfile
import time

from rig import CONTROL, Cluster, connect, end, isolate

isolate()
_, away = tempfile.mkstemp()
c = Cluster(
    f"""
retention.quota = "16MiB"
retention.replay_window = "1s"
federate.radar = {{ type = "Source" }}
federate.mapper = {{ type = "Watch", params.bytes = 100000, maxwait = "20ms" }}
federate.dev = {{ type = "Device", params.away = "{away}" }}
[[together]]
federates = ["radar", "mapper"]
"""
    + connect(("mapper.out", "dev.in"), ("radar.out", "mapper.in")),
    disk="160M",
)
c.start()
c.ready()
if not c.wait_until(lambda s: s["shards"][1].get("lag_ns", 0) > 3e9, 60):
    end(3, "the shard was never held")
kills = 0
if CONTROL:
    time.sleep(100)
while not CONTROL and kills < 70:
    status = c.wait_until(lambda s: s["shards"][1]["leader"], 5)
    if not status:
        break
    leader = int(status["shards"][1]["leader"][1:])
    c.kill(leader), time.sleep(0.7), c.start(leader), time.sleep(1.3)
    kills += 1
os.remove(away)
drained = c.wait_until(lambda s: s["shards"][1]["leader"] and s["shards"][1].get("lag_ns", 0) < 1e9, 40)
c.show()
end(int(not drained), f"after {kills} restarts, the shard {'drains' if drained else 'stands for good'}")
