"""For 8 s a subscriber cannot reach the leader's node. It reaches the other two, and the nodes reach each
other. --control: it is cut from a follower instead. Needs root and nft."""

# Needs root.
import os
import subprocess
import time

from rig import CONTROL, Cluster, connect, end, isolate

if os.geteuid() != 0:
    end(3, "this needs root")
isolate()
c = Cluster(
    """
[federate.lidar]
type = "Source"
[federate.brake]
type = "Watch"
maxwait = "20ms"
[[together]]
federates = ["lidar", "brake"]
"""
    + connect(("lidar.out", "brake.in"))
)
c.start()
c.ready()
c.spawn(
    "tail", "brake.out", "--follow", stdout=open(c.dir + "/got", "w"), group=4321
)  # The group marks its packets.


def got():
    return len(open(c.dir + "/got").readlines())


time.sleep(2)
if not got():
    end(3, "the subscriber got nothing")
shard = c.status()["shards"][0]
leader = int(shard["leader"][1:])
port = c.ports[(leader + 1) % 3 if CONTROL else leader]
# Its packets are marked, and so are the answers. Both are dropped as they arrive.
ours = [
    line.split()[4].rsplit(":", 1)[1]
    for line in subprocess.run(["ss", "-tunpH"], capture_output=True, text=True).stdout.splitlines()
    if f"pid={c.others[0].pid}," in line
]
subprocess.run(
    ["nft", "-f", "-"],
    text=True,
    check=True,
    input=f"""table inet cut {{
  chain out {{ type filter hook output priority 0; meta skgid 4321 meta l4proto {{ tcp, udp }} th dport {port} meta mark set 7; }}
  chain in {{ type filter hook input priority 0; meta mark 7 drop;
             meta l4proto {{ tcp, udp }} th sport {port} th dport {{ {",".join(ours)} }} drop; }}
}}
""",
)
time.sleep(2)
before = got()
time.sleep(6)
during = got() - before
after = c.status()
subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
before = got(); time.sleep(8); print("after heal", got() - before)
end(
    1 if during == 0 else 0,
    (
        f"from 2 s to 8 s into the cut the subscriber got {during} of 600 decisions; "
        f"the leader was {shard['leader']} and is {after['shards'][0]['leader']}, healthy={after['healthy']}"
    ),
)
