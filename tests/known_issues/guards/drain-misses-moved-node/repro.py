"""`drain` of a replacement at a new address. --control: it has the old address."""
import re
import signal
import socket

from rig import CONTROL, TW, Cluster, connect, main

FEDERATION = """
federate.tick = { type = "Tick" }
federate.out = { type = "Out", params = { file = "out.txt" } }
together = [{ federates = ["tick", "out"] }]
""" + connect(("tick", "out"))


def replace_n3(cluster):
    """n3 has a copy. n2 has none, so it never links to n3, and the cluster file now lists it first."""
    cluster.create(FEDERATION, 4)
    for node in range(4):
        cluster.start(node)
    cluster.await_health()
    ticket = re.search(r"ticket is (\S+)", cluster.read("n3.log"))[1]
    cluster.end(3, signal.SIGKILL)
    with socket.create_server(("127.0.0.1", 0)) as spare:
        port = cluster.ports[3] if CONTROL else spare.getsockname()[1]
    text = cluster.read("cluster.toml").replace(f"\nport = {cluster.ports[3]}\n", f"\nport = {port}\n")
    cluster.write("cluster.toml", text)
    where = ["federation.toml", "--data", "spare", "--name", "n3"]
    cluster.ask("init", *where, "--replace", ticket, check=True)
    words = [TW, "node", *where, "--cluster", "cluster.toml", "--no-realtime"]
    cluster.nodes[3] = cluster.spawn(words, "spare.log")
    cluster.await_health()
    top, *nodes = text.split("[[node]]")
    cluster.write("operator.toml", "[[node]]".join([top, nodes[2], nodes[0], nodes[1], nodes[3]]))


def test():
    with Cluster() as cluster:
        replace_n3(cluster)
        status = cluster.run("status", "--cluster", "operator.toml")
        drain = cluster.run("drain", "n3", "--cluster", "operator.toml")
        shows = drain.returncode != 0 and "Connection refused" in drain.stderr
        said = " ".join((drain.stdout + drain.stderr).split())
        return shows, f"status exited with {status.returncode}, and drain with {drain.returncode}: {said}"


main(test)
