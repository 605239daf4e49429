"""Two federates on two nodes answer each other every 10 us of tags. --control: they are on one node."""
import json
import time

from rig import CONTROL, Cluster, connect, end

AFTER = 'after = "10us"'

c = Cluster(
    f"""
retention.replay_window = "1s"
federate.serve = {{ type = "Source", timers.tick = {{ offset = "1s", period = "1h" }}, pin = 0 }}
federate.ping = {{ type = "Join", pin = 0 }}
federate.pong = {{ type = "Join", pin = {0 if CONTROL else 1} }}
"""
    + connect(("serve.out", "ping.in"), ("ping.out", "pong.in", AFTER), ("pong.out", "ping.in", AFTER)),
    nodes=2,
    copies=1,
)
c.start()
c.ready()
time.sleep(10)
tag = json.loads(c.run("tail", "ping.out", "--count", "1").stdout)["tag"]["time_ns"]
shard = c.show()["shards"][0]
behind = (shard["now_ns"] - tag) / 1e9
end(1 if behind > 3 else 0, f"it is {behind:.1f} s behind, and status gives {shard['lag_ns'] / 1e9:.1f} s")
