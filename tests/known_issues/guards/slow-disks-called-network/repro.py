"""Every disk is slow, and `incidents` blames the network. Control: no fault."""
from rig import CONTROL, Cluster, connect, main

FEDERATION = """
federate.clock = { type = "Tick", pin = 0 }
federate.guard = { type = "Guard", pin = 1, maxwait = "200ms" }
""" + connect(
    ("clock", "guard")
)


def test():
    with Cluster() as cluster:
        cluster.create(FEDERATION)
        for node in range(3):
            cluster.start(node, *([] if CONTROL else ["at=4s,node=all,sync=1s,for=10s"]))
        cluster.at(20)
        for node in range(3):
            cluster.end(node)
        told = cluster.run("incidents", "data", check=True).stdout
        return "network" in told, f"incidents says {told[:300]!r}"


main(test)
