"""A client that tags is parked, so `stop` cannot complete. Control: it ends its stream first."""
from rig import CONTROL, Cluster, connect, main

FEDERATION = """
ingress.meter = { tags = "client" }
federate.billing = { type = "Guard" }
""" + connect(
    ("meter", "billing")
)


def test():
    with Cluster() as cluster:
        cluster.create(FEDERATION)
        for node in range(3):
            cluster.start(node)
        cluster.await_health()
        if CONTROL:
            cluster.ask("publish", input='{"port": "meter", "end": true}\n', check=True)
        stop = cluster.ask("stop", "--timeout", "10s")
        return (
            stop.returncode == 2,
            f"stop exits with {stop.returncode}: {(stop.stdout + stop.stderr)[:200]!r}",
        )


main(test)
