"""The leader is drained under load, and no node dies. --control: a follower is drained."""
import subprocess
import threading
import time

from rig import CONTROL, TW, Cluster, connect, main

FEDERATION = """
ingress.gate = {}
federate.relay = { type = "Relay" }
federate.out = { type = "Out", params = { file = "out.txt" } }
budget.relayed = { federates = "relay", within = "30s" }
together = [{ federates = ["gate", "relay", "out"] }]
""" + connect(("gate", "relay"), ("relay", "out"))


def test():
    with Cluster() as cluster:
        cluster.create(FEDERATION)
        for node in range(3):
            cluster.start(node)
        cluster.await_health()
        words = [TW, "publish", "gate", "--cluster", "cluster.toml"]
        publisher = cluster.spawn(words, "publish.log", stdin=subprocess.PIPE, text=True)
        sent, done = [], threading.Event()

        def feed():
            while not done.wait(0.002):
                print(len(sent), file=publisher.stdin, flush=True)
                sent.append(True)

        feeder = threading.Thread(target=feed, daemon=True)
        feeder.start()
        victim = next(node for node in range(3) if cluster.metric(node, "shard_leader") == [int(not CONTROL)])
        for _ in range(8):
            cluster.ask("drain", f"n{victim}", check=True)
            cluster.ask("drain", f"n{victim}", "--undo", check=True)
            time.sleep(1)
        done.set()
        feeder.join()
        time.sleep(3)
        given = [line.split()[1] for line in cluster.read("out.txt").splitlines()]
        if len(set(given)) != len(sent):
            raise RuntimeError(f"the sink has {len(set(given))} of {len(sent)}")
        counted = int(sum(sum(cluster.metric(node, "owed_total")) for node in range(3)))
        return counted < len(sent), f"{len(sent)} sent, {len(given)} delivered, {counted} counted"


main(test)
