"""Two bridges overlap while commands that were booked ahead fall due. One has a slow link to the node.

With --control both links are quick.
"""
import contextlib
import json
import queue
import re
import socket
import threading
import time

import tagwarden as tw
from rig import CONTROL, Trouble, main

MODULE = """
import tagwarden as tw

class Ledger(tw.Federate):
    order = tw.Input(int)

    @tw.on(order)
    def book(self, order: int) -> None:
        pass
"""
FILE = """
module = "ledger.py"
ingress.orders.tags = "client"
federate.ledger.type = "Ledger"
connect = [{ from = "orders", to = "ledger" }]
"""
ROUTE = '[[out]]\nport = "orders"\ntopic = "orders"\ndeadline = "500ms"\n'


def carry(source, sink, delay):
    held = queue.Queue()

    def pass_on():
        with contextlib.suppress(OSError):
            for due, data in iter(held.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    threading.Thread(target=pass_on, daemon=True).start()
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            held.put((time.monotonic() + delay, data))
    held.put(None)


def relay(port, delay):
    """Stands at the node's address. A connection keeps the delay with which it began."""
    listener = socket.create_server(("127.0.0.1", port))
    while True:
        caller = listener.accept()[0]
        with contextlib.suppress(OSError):
            ends = caller, socket.create_connection(("127.0.0.2", port))
            for source, sink in (ends, ends[::-1]):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=carry, args=(source, sink, delay[0]), daemon=True).start()


def scenario(rig):
    rig.write("ledger.py", MODULE)
    rig.write("fed.toml", FILE)
    rig.create(1, healthy=False, options=("--listen", "127.0.0.2"))
    port, delay = int(re.search(r"port = (\d+)", open("cluster.toml").read())[1]), [0]
    threading.Thread(target=relay, args=(port, delay), daemon=True).start()
    rig.healthy()
    rig.broker("")
    device, got = rig.device(), []
    device.on_message = lambda _, __, message: got.append(json.loads(message.payload))
    device.subscribe("orders")
    delay[0] = 0 if CONTROL else 0.02
    rig.bridge(ROUTE)
    delay[0] = 0
    rig.bridge(ROUTE)
    with tw.Client(cluster="cluster.toml") as client, client.publisher() as publisher:
        orders, due = publisher.port("orders"), client.now() + 2000 * tw.ms
        for number in range(1000):
            orders.publish(number, tag=tw.Tag(due + number * 10 * tw.ms))
    time.sleep(13)
    if not got:
        raise Trouble("no command came")
    twice = len(got) - len(set(got))
    return twice > 0, f"{twice} of {len(set(got))} booked commands reached the device twice"


main(scenario, in_memory=True)
