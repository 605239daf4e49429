"""A bulk shard's subscriber stays away, on the disk of a guard whose own has an allowance left."""
# Needs root.

import time

from rig import CONTROL, MIB, Cluster, connect, end, isolate, stored

isolate()
c = Cluster(
    f"""
retention.quota = "1GiB"
federate.lidar = {{ type = "Source", params.bytes = 20000 }}
ingress.radar = {{}}
federate.guard = {{ type = "Watch", maxwait = "20ms" }}
federate.meter = {{ type = "Source", params.bytes = {0 if CONTROL else 100000} }}
subscriber.books.from = "meter.out"
subscriber.archive = {{ from = "lidar.out", when_full = "stop", allowance = "200MiB" }}
"""
    + connect(("lidar.out", "guard.in"), ("radar", "guard.in")),
    nodes=1,
    copies=1,
    disk="400M",
)
c.start()
c.ready()
until = time.time() + 45
while time.time() < until:
    published = c.run("publish", "radar", "--timeout=2s", input='{"n": 1, "data": ""}\n')
    if c.dead():
        end(2, "the node is down")
    if published.returncode and "quota" in published.stderr:
        end(1, f"the guard's radar is refused with {stored(c.show()['shards'][0]) // MIB} MiB of 200 used")
    time.sleep(0.3)
end(0, "the guard's radar was never refused")
