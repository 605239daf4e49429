"""Two planners with no deadline take 450 ms of every 3 s, and a home is restarted. --control: 10 ms."""
import os
import time

from rig import CONTROL, Broken, Cluster, build, main, write

WORK_MS = 10 if CONTROL else os.environ.get("WORK_MS", 450)
WAIT = os.environ.get("WAIT", "20s")


def scenario():
    build("planner.cpp", "planner.so")
    write("fed.toml", f"""module = "planner.so"
federate.yard = {{ type = "Planner", count = 2, params = {{ work_ms = {WORK_MS} }} }}
""")
    cluster = Cluster("abc")
    cluster.init()
    cluster.start()
    time.sleep(3)
    home = cluster.status()["shards"][-1]["copies"][0]["node"]
    began = time.monotonic()
    restart = cluster.tw("restart", "--node", home, "--wait", WAIT, ok=(0, 2), timeout=180)
    took = time.monotonic() - began
    healthy = 0
    for _ in range(20):
        healthy += cluster.tw("status", ok=None).returncode == 0
        time.sleep(0.2)
    said = " ".join(restart.stdout.split())
    if restart.returncode and "does not lead" not in said:
        raise Broken(f"restart failed for another reason: {said}")
    return (restart.returncode != 0,
            f"restart exited with {restart.returncode} after {took:.0f} s, and status was healthy {healthy}"
            f" of 20 times: {said}")


main(scenario)
