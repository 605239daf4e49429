"""A reaction sleeps for 15 ms now and then, and holds up a guard. --control: it computes for as long."""
import json
from collections import Counter

from rig import CONTROL, Cluster, main

FEDERATION = f"""
federate.slow = {{ type = "Slow", params.sleeps = {"false" if CONTROL else "true"} }}
federate.guard = {{ type = "Guard", maxwait = "1ms" }}
together = [{{ federates = ["slow", "guard"] }}]
connect = [{{ from = "slow", to = "guard" }}]
"""


def test():
    with Cluster() as cluster:
        cluster.create(FEDERATION, nodes=1)
        cluster.start(0)
        cluster.at(12)
        cluster.end(0)
        lines = cluster.run("history", "data", "--kind", "overrun", check=True).stdout.splitlines()
        causes = Counter(each["cause"] for each in map(json.loads, lines) if each["held_ns"] > 10e6)
        if causes["frozen"] + causes["busy"] < 10:
            raise RuntimeError(f"the guard was not held up: {causes}")
        # A loaded host may really be starved now and then.
        return causes["frozen"] > causes["busy"], f"overruns over 10 ms, by cause: {dict(causes)}"


main(test)
