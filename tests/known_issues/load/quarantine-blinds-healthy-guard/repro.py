"""A guard and a logger in one realtime shard read a lidar in another. The logger throws, and is quarantined.
--control: it does not throw."""
import json
import time

from rig import CONTROL, Cluster, connect, end

c = Cluster(
    f"""
retention.quota = "8MiB"
[federate.lidar]
type = "Source"
params.bytes = 30000
pin = 0
[federate.guard]
type = "Watch"
maxwait = "200ms"
pin = 1
[federate.logger]
type = "Join"
params.throws_at = {0 if CONTROL else 100}
maxwait = "200ms"
pin = 1
"""
    + connect(("lidar.out", "guard.in"), ("lidar.out", "logger.in"))
)
c.start()
c.ready()


def scans():
    return json.loads(c.run("tail", "guard.out", "--count", "1").stdout)["value"]["n"]


time.sleep(15)
before = scans()
time.sleep(10)
got = scans() - before
c.show()
print(c.run("why", "guard").stdout)
end(1 if got < 100 else 0, f"the healthy guard got {got} of the lidar's 1000 scans in 10 s")
