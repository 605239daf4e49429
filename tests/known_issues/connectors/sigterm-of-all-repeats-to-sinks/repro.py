"""All nodes get SIGTERM at once while a sink is fed. --control: one at a time."""
import sys
import threading
import time

from rig import CONTROL, PREFIX, Trouble, main

MODULE = """
import tagwarden as tw

class Printer(tw.Sink):
    charge = tw.Input(int)

    @tw.on(charge)
    def show(self, charge: tw.Delivery[int]) -> None:
        with open("printed", "a") as file:
            print(charge.id, file=file)
"""
FILE = """
module = "printer.py"
[ingress.gate]
[federate.printer]
type = "Printer"
[[connect]]
from = "gate"
to = "printer.charge"
"""


def scenario(rig):
    sys.path.insert(0, f"{PREFIX}/lib/python3/dist-packages")
    import tagwarden as tw

    rig.write("printer.py", MODULE)
    rig.write("fed.toml", FILE)
    rig.create(3)
    gate = tw.Client(cluster="cluster.toml", timeout=None).publisher().port("gate")

    def feed():
        while True:
            gate.publish(1)
            time.sleep(0.0003)

    threading.Thread(target=feed, daemon=True).start()
    end, restarts, repeats = time.monotonic() + (25 if CONTROL else 60), 0, 0
    while not repeats and time.monotonic() < end:
        nodes = [restarts % 3] if CONTROL else range(3)
        for node in nodes:
            rig.nodes[node].terminate()
        for node in nodes:
            if code := rig.nodes[node].wait(20):
                raise Trouble(f"a node exited with {code}")
        for node in nodes:
            rig.node(node)
        restarts += 1
        rig.healthy()
        time.sleep(2)
        with open("printed") as file:
            ids = file.read().split()
        repeats = len(ids) - len(set(ids))
    return repeats > 0, f"after {restarts} restarts, each with exit 0, the sink had {repeats} messages twice"


main(scenario)
