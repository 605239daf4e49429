"""A program forks workers while its other threads use clients. Each worker makes a Client of its own, as the
manual says."""
import os
import signal
import threading
import time

import tagwarden as tw
from rig import CONTROL, HERE, main

FEDERATION = f"""
module = "{HERE}/echo.py"
[ingress.gate]
[federate.echo]
type = "Echo"
[[connect]]
from = "gate.out"
to = "echo.given"
"""


def publish_once():
    with tw.Client(cluster="cluster.toml", timeout=5) as client, client.publisher() as publisher:
        publisher.port("gate").publish({"amount": 1})


def worker():
    try:
        publish_once()
    finally:
        os._exit(0)


def keep_publishing(until):
    while not until.is_set():
        try:
            publish_once()
        except tw.ClientError:
            pass


def test(rig):
    rig.create(FEDERATION, nodes=1, keys=True)
    rig.start_all()
    publish_once()
    done, began, forks = threading.Event(), time.time(), 0
    threads = [] if CONTROL else [threading.Thread(target=keep_publishing, args=[done]) for _ in range(2)]
    for thread in threads:
        thread.start()
    children = []
    while time.time() - began < 70 and not children:
        children = [os.fork() or worker() for _ in range(3)]
        forks += len(children)
        give_up = time.time() + 25
        while children and time.time() < give_up:
            children = [child for child in children if os.waitpid(child, os.WNOHANG)[0] == 0]
            time.sleep(0.002)
    for child in children:
        os.kill(child, signal.SIGKILL), os.waitpid(child, 0)
    done.set()
    for thread in threads:
        thread.join()
    return (
        bool(children),
        f"of {forks} children, {len(children)} still hung after 25 s, with a timeout of 5 s",
    )


main(test)
