"""Commands are booked 5 s ahead, and the bridge is restarted before they fall due.

With --control it is restarted before they are booked.
"""
import json
import time

import tagwarden as tw
from rig import CONTROL, main, until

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
ROUTE = '[[out]]\nport = "orders"\ntopic = "orders"\ndeadline = "20s"\n'


def scenario(rig):
    rig.write("ledger.py", MODULE)
    rig.write("fed.toml", FILE)
    rig.create(1, healthy=False)
    rig.broker("")
    device, got = rig.device(), []
    device.on_message = lambda _, __, message: got.append(json.loads(message.payload))
    device.subscribe("orders")
    old = rig.bridge(ROUTE)

    def restart():
        rig.end(old)
        rig.bridge(ROUTE)

    if CONTROL:
        restart()
    with tw.Client(cluster="cluster.toml") as client, client.publisher() as publisher:
        orders, due = publisher.port("orders"), client.now() + 5000 * tw.ms
        for number in range(100):
            orders.publish(number, tag=tw.Tag(due + number * tw.ms))
    time.sleep(1)
    if not CONTROL:
        restart()
    until(lambda: len(got) == 100, 15)
    stale = json.loads(old.log().splitlines()[-1])["stale"]
    return len(got) < 100, f"{len(got)} of 100 booked commands came, and the old bridge had {stale} stale"


main(scenario, in_memory=True)
