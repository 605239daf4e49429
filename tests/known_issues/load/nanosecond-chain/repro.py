"""A federate schedules itself 1 ns ahead, for ever. --control: 1 ms ahead."""
import subprocess
import time

from rig import CONTROL, Cluster, connect, end

c = Cluster(
    f"""
retention.replay_window = "1s"
[federate.chain]
type = "Chain"
params.delay = "{"1ms" if CONTROL else "1ns"}"
[federate.ledger]
type = "Join"
"""
    + connect(("chain.out", "ledger.in")),
    nodes=1,
    copies=1,
)
c.start()
c.ready()
time.sleep(12)
shard = c.show()["shards"][0]
if shard["quarantined"]:
    end(0, "it is quarantined: " + shard["quarantined"][0]["reason"])
try:
    stop = "exits with " + str(c.run("stop", "--timeout", "5s", timeout=30).returncode)
except subprocess.TimeoutExpired:
    stop = "has not ended after 30 s"
end(
    0 if stop == "exits with 0" else 1,
    f"it is {shard['lag_ns'] / 1e9:.0f} s behind and not quarantined; `stop --timeout 5s` {stop}",
)
