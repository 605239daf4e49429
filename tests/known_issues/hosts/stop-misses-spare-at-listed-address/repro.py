"""Two nodes with no shards have moved, one to the other's old address. --control: both to unused ones."""
import time

from rig import CONTROL, Cluster, build, main, write

FILE = """module = "books.so"
federate.meter = { type = "Meter" }
federate.biller = { type = "Biller" }
together = [{ federates = ["meter", "biller"] }]
connect = [{ from = "meter", to = "biller" }]
"""


def scenario():
    build("books.cpp", "books.so")
    write("fed.toml", FILE)
    cluster = Cluster("abcde")
    cluster.init()
    cluster.start()
    used = {copy["node"] for shard in cluster.status()["shards"] for copy in shard["copies"]}
    first, second = sorted(set(cluster.names) - used)
    cluster.kill([first, second])
    cluster.ports[second] = 7421 if CONTROL else cluster.ports[first]
    cluster.ports[first] = 7420
    cluster.shape(cluster.names)
    cluster.start([first, second], wait=False)
    time.sleep(3)
    stop = cluster.tw("stop", ok=(0, 2))
    time.sleep(3)
    running = [name for name, node in cluster.nodes.items() if node.poll() is None]
    return (stop.returncode == 0 and bool(running),
            f"stop with the current cluster file exited with {stop.returncode}; still running: {running}")


main(scenario)
