import os
import signal
import time

# Nodes on ports 40000 to 40004 are down, and a client on the same host waits for them. Then the nodes are
# started.
# In the control the ports are 7400 to 7404.
from rig import LEDGER, PREFIX, Rig, main, must, until

GATEWAY = """import tagwarden as tw, time
client = tw.Client(cluster="cluster.toml")
held = [client.subscribe("ledger.sum", until_stop=False) for _ in range(200)]
open("subscribed", "w"); time.sleep(300)"""


def run(control):
    with Rig(LEDGER, port=7400 if control else 40000) as r:
        r.boot()
        r.spawn(
            "/usr/bin/python3",
            "-c",
            GATEWAY,
            env=os.environ | {"PYTHONPATH": PREFIX + "/lib/python3/dist-packages"},
        )
        assert until(lambda: os.path.exists("subscribed"), 30)
        for i in range(3):
            r.kill(i, signal.SIGTERM)
        began = time.time()
        looped = until(
            lambda: [w[3] for w in map(str.split, must("ss", "-tanH").splitlines()) if w[3] == w[4]], 60, 1
        )
        down = time.time() - began
        for i in range(3):
            r.start(i)
        up = until(r.healthy, 10)
        dead = [r.log(i).splitlines()[-1] for i, p in r.procs.items() if p.poll() is not None]
        assert up or dead
        return (
            bool(dead),
            (
                f"after {down:.0f} s down, sockets connected to themselves: {looped};"
                f" {'; '.join(dead) or 'all nodes start'}"
            ),
        )


main(run)
