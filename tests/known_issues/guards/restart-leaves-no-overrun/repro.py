"""A federate with maxwait 0, one copy and no timer is down for 3 s. --control: it has a timer."""
import json
import signal

from rig import CONTROL, Cluster, connect, main

FEDERATION = f"""
federate.clock = {{ type = "Tick", pin = 0 }}
federate.reader = {{ type = "{"Guard" if CONTROL else "Relay"}", pin = 1, maxwait = "0s" }}
""" + connect(("clock", "reader"))


def test():
    with Cluster() as cluster:
        cluster.create(FEDERATION, nodes=2, settings="copies = 1")
        for node in range(2):
            cluster.start(node)
        cluster.await_health()
        killed = cluster.now()
        cluster.end(1, signal.SIGKILL)
        cluster.at(killed + 3)
        cluster.start(1)
        cluster.at(killed + 9)
        cluster.ask("stop", check=True)

        def in_outage(kinds):
            told = cluster.run("history", "data", "--federate", "reader", "--kind", kinds, check=True)
            records = map(json.loads, told.stdout.splitlines())
            return [each for each in records if killed + 0.5 < each["tag"]["time_ns"] / 1e9 < killed + 2]

        late = [step for step in in_outage("step") if step["clock_ns"] - step["tag"]["time_ns"] > 0.5e9]
        if len(late) < 20:
            raise RuntimeError(f"only {len(late)} steps were late")
        recorded = [each for each in in_outage("overrun,holding") if each["held_ns"] > 0.5e9]
        return not recorded, f"{len(late)} tags began over 0.5 s late, and {len(recorded)} records say so"


main(test)
