"""A lag of 30 s is shown on the page as about 10 s. Control: a lag of 1 s."""
import json
import urllib.request

from rig import CONTROL, Cluster, connect, main

FEDERATION = """
federate.clock = { type = "Tick" }
federate.relay = { type = "Relay" }
budget.relayed = { federates = "relay", within = "100ms" }
together = [{ federates = ["clock", "relay"] }]
""" + connect(
    ("clock", "relay")
)


def test():
    lag = 1 if CONTROL else 30
    with Cluster() as cluster:
        cluster.create(FEDERATION, nodes=1)
        cluster.start(0, f"at=0s,federates=clock,delay={lag}s")
        request = urllib.request.Request(
            f"http://127.0.0.1:{cluster.web[0]}/api/live",
            headers={"Authorization": "Bearer " + cluster.read("keys/web-token").strip()},
        )
        for second in range(lag, lag + 8):  # The figures are gathered only while somebody looks.
            cluster.at(second + 1)
            live = json.load(
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5)
            )
        shown = live["budgets"][0]["p50_ms"] / 1000
        return shown < lag / 2, f"the lag is {lag} s, and the page says {shown} s"


main(test)
