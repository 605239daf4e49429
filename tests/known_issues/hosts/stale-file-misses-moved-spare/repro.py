"""A node with no shards has moved, and `stop` has the earlier cluster file. --control: the current one."""
import shutil
import time

from rig import CONTROL, Cluster, build, main, tw, write

FILE = """module = "books.so"
federate.meter = { type = "Meter" }
federate.biller = { type = "Biller" }
together = [{ federates = ["meter", "biller"] }]
connect = [{ from = "meter", to = "biller" }]
"""


def scenario():
    build("books.cpp", "books.so")
    write("fed.toml", FILE)
    cluster = Cluster("abcd")
    cluster.init()
    cluster.start()
    used = sorted({copy["node"] for shard in cluster.status()["shards"] for copy in shard["copies"]})
    spare, = set(cluster.names) - set(used)
    shutil.copy("cluster.toml", "stale.toml")
    cluster.kill([spare])
    cluster.ports[spare] += 20
    cluster.shape(cluster.names)
    cluster.start([spare])
    time.sleep(1)
    stop = tw("stop", "--cluster", "cluster.toml" if CONTROL else "stale.toml", ok=(0, 2))
    time.sleep(3)
    runs = cluster.nodes[spare].poll() is None
    return stop.returncode == 0 and runs, f"stop exited with {stop.returncode}; then {spare} runs: {runs}"


main(scenario)
