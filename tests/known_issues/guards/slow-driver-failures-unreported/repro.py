"""A driver takes 61 s to fail, three times in a row. --control: it takes 1 s."""
import time

from rig import CONTROL, Cluster, main

SECONDS = 1 if CONTROL else 61
FEDERATION = f"""
ingress.lidar = {{ driver = "Scanner", params.patience = "{SECONDS}s", pin = 0 }}
federate.reader.type = "Reader"
connect = [{{ from = "lidar", to = "reader" }}]
"""


def test():
    with Cluster() as cluster:
        cluster.create(FEDERATION, nodes=1)
        cluster.start(0)

        def failures():
            return cluster.read("n0.log").count("the driver of lidar failed")

        # It watches until a few seconds after the third failure.
        while cluster.now() < 3 * (SECONDS + 1) + 5:
            status = cluster.status()
            if status and any(trouble["kind"] == "device" for trouble in status["troubles"]):
                return False, f"there is a `device` trouble after {cluster.now():.0f} s"
            time.sleep(0.5)
        if not status or failures() < 3:
            raise RuntimeError(f"the node is silent, or its driver failed only {failures()} times")
        return True, f"{failures()} failures raised no `device` trouble; healthy: {status['healthy']}"


main(test)
