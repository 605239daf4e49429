"""A node that only started late is called down for two others' outage. Control: they die 2 s later."""
import json
import shutil
import signal
import time

from rig import CONTROL, Cluster, main

FEDERATION = """
federate.late = { type = "Tick" }
federate.prompt = { type = "Tick" }
federate.merger = { type = "Guard", maxwait = "100ms" }
connect = [{ from = "late", to = "merger", apart = true }, { from = "prompt", to = "merger" }]
"""


def test():
    with Cluster() as cluster:
        for turn in range(6):
            for folder in ("data", "keys"):
                shutil.rmtree(cluster.path(folder), ignore_errors=True)
            cluster.create(FEDERATION, 5)
            cluster.at(1.5)
            for node in (4, 3, 1, 0, 2):
                cluster.start(node)
                time.sleep(0.3)
            cluster.await_health()
            time.sleep(2 if CONTROL else 0.1 * (turn % 3))
            for node in (0, 1):
                cluster.end(node, signal.SIGKILL)
            time.sleep(4)
            up = [node["name"] for node in cluster.status()["nodes"] if node["up"]]
            if up != ["n2", "n3", "n4"]:
                raise RuntimeError(json.dumps(up))
            told = cluster.run("incidents", "data", check=True).stdout.split("\n")
            for node in (2, 3, 4):
                cluster.end(node, signal.SIGKILL)
            print([line for line in told if line[:1].isdigit()])
            for line in told:
                if "n0 and n1 and n2" in line:
                    return True, f"n0 and n1 were killed and n2 was up, but: {line}"
        return False, "n2 was never named"


main(test)
