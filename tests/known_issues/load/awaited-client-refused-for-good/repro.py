"""One gateway publishes a camera and a meter. The meter is silent until the log is at its quota, and then
speaks. --control: the meter speaks through a publisher of its own."""
import atexit
import os
import time

import tagwarden as tw
from rig import CONTROL, MIB, Cluster, connect, end, stored

c = Cluster(
    """
retention.quota = "8MiB"
[ingress.camera]
[ingress.meter]
tags = "client"
[federate.ledger]
type = "Join"
"""
    + connect(("camera.out", "ledger.in"), ("meter.out", "ledger.in")),
    nodes=1,
    copies=1,
)
c.start()
c.ready()
client = tw.Client(cluster=c.cluster)
gateway = client.publisher("gateway")
camera = gateway.port("camera")
meter = (client.publisher("meter") if CONTROL else gateway).port("meter")
for sent in range(1, 200):
    camera.publish({"n": sent, "data": "x" * 200_000})
    time.sleep(0.1)
    if sent - gateway.saved >= 5 and stored(c.status()["shards"][0]) >= 8 * MIB:
        break  # Five are refused. That is 1 MB of the publisher's window of 4 MiB.
else:
    end(3, "the quota was not reached")
for _ in range(30):
    meter.advance(tw.Tag(client.now()))
    time.sleep(1)
    status = c.show()
    if gateway.saved >= sent:
        print(f"all {sent} of the camera's messages were saved once the meter spoke", flush=True)
        atexit._run_exitfuncs()
        os._exit(0)
print(
    (
        f"30 s after the awaited client began to declare progress, {gateway.saved} of {sent} are saved, and"
        f" the ledger is {status['shards'][0]['lag_ns'] / 1e9:.0f} s behind, waiting for"
        f" {status['shards'][0]['waits'][0]['source']}"
    ),
    flush=True,
)
atexit._run_exitfuncs()
os._exit(1)
