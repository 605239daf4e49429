"""Two federates answer each other for ever, over connections with `after = "1ns"`. --control: 1 ms."""
import subprocess
import time

from rig import CONTROL, Cluster, connect, end

AFTER = f'after = "{"1ms" if CONTROL else "1ns"}"'

c = Cluster(
    """
retention.replay_window = "1s"
federate.serve = { type = "Source", timers.tick = { offset = "2s", period = "1h" } }
federate.ping.type = "Join"
federate.pong.type = "Join"
together = [{ federates = ["serve", "ping", "pong"] }]
"""
    + connect(("serve.out", "ping.in"), ("ping.out", "pong.in", AFTER), ("pong.out", "ping.in", AFTER)),
    nodes=1,
    copies=1,
)
c.start()
c.ready()
time.sleep(8)
shards = c.show()["shards"]
if quarantined := [each for shard in shards for each in shard["quarantined"]]:
    end(0, "it is quarantined: " + quarantined[0]["reason"])
lag = max(shard["lag_ns"] for shard in shards) / 1e9
try:
    code = c.run("stop", "--timeout", "5s", timeout=20).returncode
except subprocess.TimeoutExpired:
    code = None
stop = "has not ended after 20 s" if code is None else f"exits with {code}"
end(
    0 if code == 0 else 1 if lag > 3 else 2,
    f"it is {lag:.0f} s behind and not quarantined; `stop --timeout 5s` {stop}",
)
