"""A pinned port promises minutes of silence, and its node dies. Then its reader's node restarts.
--control: the port ends its stream instead."""
import time

from rig import CONTROL, Broken, Cluster, main, write

MODULE = """
import tagwarden as tw

class Biller(tw.Federate):
    used = tw.Input(int)
    tick = tw.Timer(period=100 * tw.ms)
    bill = tw.Output(int)

    @tw.on(used)
    def add(self, used: int) -> None:
        pass

    @tw.on(tick, writes=[bill])
    def send(self) -> None:
        self.bill.set(1)
"""
FILE = """
module = "books.py"
ingress.meter = { tags = "client", pin = "b" }
federate.biller = { type = "Biller", maxwait = "forever", pin = "a" }
connect = [{ from = "meter", to = "biller.used" }]
"""


def scenario():
    write("books.py", MODULE)
    write("fed.toml", FILE)
    cluster = Cluster("ab", copies=1)
    cluster.init()
    cluster.start()
    cluster.publish([{"port": "meter", "end": True} if CONTROL else {"port": "meter", "progress": "500s"}])

    def last_bill():
        return max((bill["tag"]["time_ns"] for bill in cluster.tail("biller.bill", seconds=4)), default=0)

    time.sleep(2)
    cluster.kill("b")
    time.sleep(3)
    died = cluster.now()
    if last_bill() < died:
        raise Broken("the biller stood before its restart")
    cluster.kill("a")
    cluster.start("a", wait=False)
    time.sleep(8)
    now = cluster.now()
    behind = (now - last_bill()) / 1e9
    return behind > 4, f"after its restart, the last bill was {max(behind, 0):.1f} s old"


main(scenario)
