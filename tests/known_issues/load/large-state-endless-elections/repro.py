"""A federate with 48 MiB of state shares a realtime shard with a brake. No fault. --control: no large
state."""
import time

from rig import CONTROL, Cluster, connect, end

c = Cluster(
    f"""
retention.replay_window = "1s"
[federate.map]
type = "Big"
params.mib = {0 if CONTROL else 48}
[federate.brake]
type = "Watch"
maxwait = "20ms"
[[together]]
federates = ["map", "brake"]
"""
    + connect(("map.out", "brake.in"))
)
c.start()


def term():
    return max(copy.get("term", 0) for s in c.show()["shards"] for copy in s["copies"])


time.sleep(8)
terms = [term()]
for _ in range(6):
    time.sleep(5)
    terms.append(term())
end(1 if terms[-1] - terms[0] >= 4 else 0, f"with no fault, the shard's term every 5 s: {terms}")
