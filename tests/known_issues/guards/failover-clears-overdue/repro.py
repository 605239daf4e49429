"""A sensor that tags sends every 100 ms, and dies. Then the node that leads its reader is restarted."""
import json
import subprocess
import time

from rig import CONTROL, TW, Cluster, connect, main

FEDERATION = """
[ingress.lidar]
tags = "client"
[federate.guard]
type = "Relay"
[budget.avoid]
federates = "guard"
within = "500ms"
""" + connect(
    ("lidar", "guard")
)


def test():
    with Cluster() as cluster:
        cluster.create(FEDERATION)
        for node in range(3):
            cluster.start(node)
        cluster.await_health()
        sensor = cluster.spawn(
            [TW, "publish", "--cluster", "cluster.toml"], "sensor.log", stdin=subprocess.PIPE, text=True
        )
        first = int(cluster.now() * 1000) + 1000
        for ms in range(first, first + 3000, 100):
            cluster.at(ms / 1000 - 0.1)
            print(json.dumps({"port": "lidar", "tag": f"{ms}ms", "value": 1}), file=sensor.stdin, flush=True)
        time.sleep(0.5)
        sensor.kill()
        time.sleep(10)
        before = cluster.status()
        if not CONTROL:
            leader = int(json.loads(cluster.ask("why", "guard", "--json").stdout)["chain"][0]["node"][1:])
            cluster.end(leader)
            cluster.start(leader)
        time.sleep(15)
        after = cluster.status()

        def kinds(status):
            return [each["kind"] for each in status["troubles"]]

        return (
            before["healthy"] != after["healthy"],
            (
                f"sensor dead for 10 s: healthy={before['healthy']} {kinds(before)}; dead for 25 s:"
                f" healthy={after['healthy']} {kinds(after)}, tagwarden_healthy"
                f" {[cluster.metric(node, 'healthy')[0] for node in range(3)]}"
            ),
        )


main(test)
