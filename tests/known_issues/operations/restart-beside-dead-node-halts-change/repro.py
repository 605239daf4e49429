"""Of three nodes, c dies in an `apply --stop`, and b's process is killed and started again at once.
--control: b is left alone."""
import time
from pathlib import Path

from rig import CONTROL, Broken, Cluster, main, spawn, until, write

FILE = """module = "m.py"
ingress.door = {}
federate.relay.type = "Relay"
subscriber.books.from = "relay.out"
connect = [{ from = "door", to = "relay" }]
"""
MODULE = """import tagwarden as tw

class Relay(tw.Federate):
    items = tw.Input(int)
    out = tw.Output(int)

    @tw.on(items, writes=[out])
    def pass_on(self, item: int) -> None:
        self.out.set(item)
"""


def is_offered(node, name):
    return any(Path("data", node, "offered").glob(name))


def scenario():
    write("fed.toml", FILE)
    write("m.py", MODULE)
    cluster = Cluster()

    def serves():
        status = cluster.status()
        return status and status["shards"] and all(shard.get("leader") for shard in status["shards"])

    cluster.init()
    cluster.start()
    cluster.publish([1, 2, 3], "door")
    write("next.toml", FILE + 'federate.spare = { type = "Relay", optional = ["items"] }\n')
    applying = spawn(["apply", "next.toml", "--stop", "--cluster", "cluster.toml"], "apply.log")
    while not all(is_offered(node, "*-standing-*") for node in "abc"):
        if applying.poll() is not None:
            raise Broken("apply ended too soon: " + Path("apply.log").read_text())
        time.sleep(0.0005)
    cluster.kill("c" if CONTROL else "bc")
    if is_offered("a", "*-verdict"):
        raise Broken("the change was made before the faults came")
    if not CONTROL:
        cluster.start("b", wait=False)
    try:
        until("a verdict and leaders", lambda: is_offered("a", "*-verdict") and serves(), 40)
        return False, "the others went on without c"
    except Broken:
        if any(node.poll() is not None for node in cluster.nodes.values()):
            raise
    if serves():
        raise Broken("the shards run, though the change has no verdict")
    cluster.start("c")
    books = [line["value"] for line in cluster.tail("--durable", "books", seconds=5)]
    return True, f"with a and b up, the shards stood for 40 s, until c was back; the books then had {books}"


main(scenario)
