"""Each line carries 10 Mbit/s, and one message of 1 MB goes between two shards with deadlines.
--control: both are pinned, which gives them the earlier allowance of 1 s for each MB."""
# Needs root.
import time

from rig import Rig, main, must

FEDERATION = """
federate.camera = { type = "Camera", params.bytes = 1000000 %s }
federate.brake = { type = "Watch", maxwait = "20ms" %s }
connect = [{ from = "camera.out", to = "brake.in" }]
"""
LIMIT = "tc qdisc add dev eth0 root tbf rate 10mbit burst 64k latency 20ms"


def run(control):
    with Rig(FEDERATION % ((", pin = 0", ", pin = 1") if control else ("", "")), apart=True) as rig:
        rig.boot()
        for node in range(3):
            must(*rig.inside(node), *LIMIT.split())
        rig.client("tail", "brake.out", out="counts")
        time.sleep(40)
        last = rig.lines("counts")[-1]
        missed = last["tag"]["time_ns"] // 10**9 + 1 - last["value"]
        terms = [max(copy.get("term", 0) for copy in shard["copies"]) for shard in rig.status()["shards"]]
        return sum(terms) >= 10, f"the terms are {terms}, and {missed} ticks of 1 s were tardy"


main(run)
