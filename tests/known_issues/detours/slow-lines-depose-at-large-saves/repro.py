"""Each line carries 200 Mbit/s, and a shard with deadlines has 16 MiB of state. --control: no limit."""
# Needs root.
import time

from rig import Rig, main, must

FEDERATION = """
retention.replay_window = "1s"
federate.map = { type = "Big", params.mib = 16 }
federate.brake = { type = "Watch", maxwait = "20ms" }
together = [{ federates = ["map", "brake"] }]
connect = [{ from = "map.out", to = "brake.in" }]
"""
LIMIT = "tc qdisc add dev eth0 root tbf rate 200mbit burst 64k latency 20ms"


def run(control):
    with Rig(FEDERATION, apart=True) as rig:
        rig.boot()
        if not control:
            for node in range(3):
                must(*rig.inside(node), *LIMIT.split())

        def term():
            return max(copy.get("term", 0) for copy in rig.status()["shards"][0]["copies"])

        time.sleep(8)
        first = term()
        time.sleep(35)
        rise = term() - first
        return rise >= 4, f"with no fault the term rose by {rise} in 35 s"


main(run)
