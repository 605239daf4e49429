"""A ledger on another node waits for a silent client, which a guard times out."""
# Needs root.

from rig import CONTROL, Cluster, connect, end, isolate

isolate()
c = Cluster(
    """
retention.quota = "32MiB"
retention.replay_window = "1s"
[federate.lidar]
type = "Source"
params.bytes = 40000
pin = 0
[ingress.radar]
tags = "client"
pin = 0
[federate.guard]
type = "Watch"
maxwait = "20ms"
pin = 0
[federate.ledger]
type = "Join"
pin = 1
"""
    + connect(
        ("lidar.out", "guard.in"),
        ("radar.out", "guard.in"),
        ("lidar.out", "ledger.in"),
        ("radar.out", "ledger.in"),
    ),
    nodes=2,
    copies=1,
    disk="200M",
)
c.start()
c.ready()
if CONTROL:
    c.run("publish", input='{"port": "radar", "end": true}\n')


def guard(status):
    return status["shards"][0]


c.wait_until(lambda s: guard(s)["hold"] == "quota" and guard(s)["lag_ns"] > 10e9, 50)
last = guard(c.show())
print(c.run("why", "guard").stdout)
if c.dead():
    end(2, "a node is down")
end(
    int(last["hold"] == "quota" and last["lag_ns"] > 10e9),
    f"the guard, with a maxwait of 20 ms, is {last['lag_ns'] / 1e9:.0f} s behind, hold={last['hold']};"
    f" its own node uses {c.used(0)} of 200 MiB",
)
