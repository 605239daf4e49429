"""A ledger with a live durable subscriber waits for a dead pinned node until its quota. The node returns.
--control: no durable subscriber."""
import time

from rig import CONTROL, MIB, Cluster, connect, end, stored

c = Cluster(
    """
retention.quota = "8MiB"
[federate.meter]
type = "Source"
params.bytes = 30000
pin = 0
[federate.crane]
type = "Source"
pin = 2
[federate.ledger]
type = "Join"
pin = 1
"""
    + ("" if CONTROL else '[subscriber.books]\nfrom = "ledger.out"\n')
    + connect(("meter.out", "ledger.in"), ("crane.out", "ledger.in"))
)
c.start()
c.ready()
if not CONTROL:
    tail = c.spawn("tail", "--durable", "books", "--follow", stdout=open(c.dir + "/books", "w"))
time.sleep(2)
c.kill(2)
if not c.wait_until(lambda s: any(stored(x) > 12 * MIB for x in s["shards"]), 30):
    end(3, "the quota was not reached")
c.start(2)


def caught_up(s):
    return all(x["leader"] and x["lag_ns"] < 1e9 for x in s["shards"])


if c.wait_until(caught_up, 20):
    end(0, "the ledger caught up once the node was back")
c.kill(0, 1, 2)
c.start()
if c.wait_until(caught_up, 15):
    end(1, "the ledger stood for 20 s after the node was back, and went on only after a restart of all nodes")
if not CONTROL and tail.poll() is not None:
    end(3, "the subscriber has exited")
ledger = max(c.show()["shards"], key=lambda x: x.get("lag_ns", 0))
end(
    1,
    (
        "all nodes and the subscriber are up, and were restarted; the ledger is"
        f" {ledger['lag_ns'] / 1e9:.0f} s behind, hold={ledger['hold']}"
    ),
)
