"""No fault. A bulk shard has 20 MiB of state, on a network of 200 Mbit/s. --control: an unlimited network.
Needs tc."""
import subprocess
import time

from rig import CONTROL, Cluster, end, isolate

isolate()
if not CONTROL:
    subprocess.run("tc qdisc add dev lo root tbf rate 200mbit burst 256k latency 5ms".split(), check=True)
subprocess.run("ip link set lo mtu 1500".split(), check=True)
c = Cluster(
    """
retention.replay_window = "1s"
[federate.map]
type = "Big"
params.mib = 20
"""
)
c.start()


def term():
    return max([copy.get("term", 0) for s in c.show()["shards"] for copy in s["copies"]] or [0])


time.sleep(8)
terms = [term()]
for _ in range(6):
    time.sleep(5)
    terms.append(term())
end(1 if terms[-1] - terms[0] >= 4 else 0, f"with no fault, the shard's term every 5 s: {terms}")
