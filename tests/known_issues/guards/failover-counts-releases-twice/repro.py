"""A leader is killed just after it has released a stream of messages. --control: a follower is."""
import signal
import subprocess
import time

from rig import CONTROL, TW, Cluster, connect, main

MESSAGES = 100
FEDERATION = """
ingress.gate = {}
federate.relay = { type = "Relay" }
budget.relayed = { federates = "relay", within = "5s" }
together = [{ federates = ["gate", "relay"] }]
""" + connect(("gate", "relay"))


def count(cluster, node):
    return int(sum(cluster.metric(node, "owed_total")))


def counted_across_a_kill(cluster, publisher):
    """By how much the nodes' counters grow for MESSAGES releases."""
    cluster.await_health()
    time.sleep(1)
    before = sum(count(cluster, node) for node in range(3))
    for number in range(MESSAGES):
        print(number, file=publisher.stdin, flush=True)
        time.sleep(0.005)
    end = time.time() + 5
    while sum(counts := [count(cluster, node) for node in range(3)]) < before + MESSAGES:
        if time.time() > end:
            raise RuntimeError(f"the messages were not all counted: {counts}")
    victim = next(node for node in range(3) if cluster.metric(node, "shard_leader") == [0 if CONTROL else 1])
    cluster.end(victim, signal.SIGKILL)
    time.sleep(3)
    after = counts[victim] + sum(count(cluster, node) for node in range(3) if node != victim)
    cluster.start(victim)
    return after - before


def test():
    with Cluster() as cluster:
        cluster.create(FEDERATION)
        for node in range(3):
            cluster.start(node)
        cluster.await_health()
        words = [TW, "publish", "gate", "--cluster", "cluster.toml"]
        publisher = cluster.spawn(words, "publish.log", stdin=subprocess.PIPE, text=True)
        # A snapshot may come between the last release and the kill.
        for kills in range(1, 6):
            if (total := counted_across_a_kill(cluster, publisher)) > MESSAGES:
                break
        return total > MESSAGES, f"at kill {kills}, {MESSAGES} releases were counted as {total}"


main(test)
