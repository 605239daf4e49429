"""Two nodes with no shards swap addresses, and one is drained. --control: both move to unused ones."""
import time

from rig import CONTROL, Broken, Cluster, build, main, write

FILE = """module = "books.so"
federate.meter = { type = "Meter" }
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
    ports = cluster.ports
    ports[first], ports[second] = (7420, 7421) if CONTROL else (ports[second], ports[first])
    cluster.shape(cluster.names)
    cluster.start([first, second], wait=False)
    time.sleep(4)
    if not all(node["up"] for node in cluster.status()["nodes"]):
        raise Broken("status does not find every node")
    done = cluster.tw("drain", first, ok=(0, 2))
    return done.returncode != 0, f"status finds every node; drain exits with {done.returncode}: {done.text!r}"


main(scenario)
