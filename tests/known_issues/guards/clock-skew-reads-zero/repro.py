"""A host's clock steps back by 50 ms, and its `clock_skew_seconds` stays at zero. Control: no step."""
from rig import CONTROL, Cluster, connect, main

FEDERATION = """
federate.clock = { type = "Tick", pin = 0 }
federate.guard = { type = "Guard", pin = 2 }
""" + connect(
    ("clock", "guard")
)


def test():
    with Cluster() as cluster:
        cluster.create(FEDERATION)
        for node in range(3):
            cluster.start(node, *([] if CONTROL else ["at=4s,node=2,skew=-50ms"]))
        cluster.at(12)
        truth = 0 if CONTROL else -0.05
        (shown,) = cluster.metric(2, "clock_skew_seconds")
        return abs(shown - truth) > 0.025, f"the host is {truth} s ahead, and the metric says {shown}"


main(test)
