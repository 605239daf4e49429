"""A shard is held at the disk's limit. Then its leader is killed and started again, three times.

--control: nothing is killed.
"""
# Needs root.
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
c.start()
c.ready()
c.wait_until(lambda s: s["shards"][0].get("lag_ns", 0) > 10e9, 40)
for _ in range(3):
    leader = int(c.show()["shards"][0]["leader"][1])
    if not CONTROL:
        c.kill(leader)
        time.sleep(1)
        c.start(leader)
    time.sleep(4)
c.show()
full = [c.used(i) for i in range(3)]
c.spawn("tail", "--durable", "books", "--follow")
for _ in range(6):
    time.sleep(5)
    last = c.show()["shards"][0]
print(c.run("status").stdout)
end(
    int(max(full) >= 159),
    f"after the failovers the disks use {full} of 160 MiB;"
    f" 30 s after the reader's return: leader {last['leader']}, lag {last.get('lag_ns', 0) / 1e9:.0f} s",
)
