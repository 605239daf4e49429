"""Billing in Python with its tariff in a data file, and a move that waits for a silent carrier."""
import time

from rig import write
import tagwarden as tw

FILE = """module = "bill.py"
retention.replay_window = "forever"
ingress.move = { count = 2, tags = "client" }
federate.billing = { type = "Billing", complete = true }
connect = [{ from = "move", to = "billing.moves" }]
"""
MODULE = """import tagwarden as tw
from tariff import CENTS

class Billing(tw.Federate):
    moves = tw.WideInput(int)
    charge = tw.Output(int)

    @tw.on(moves, writes=[charge])
    def bill(self, moves):
        self.charge.set(%d * 1000 + CENTS)
"""
TARIFF = "import pathlib\nCENTS = int(pathlib.Path(__file__).with_name('cents').read_text())\n"


def restart_with_new_code_and_tariff(r, tariff=TARIFF):
    r.deploy(FILE, {"bill.py": MODULE % 1, "tariff.py": tariff, "cents": "100"})
    with tw.Client(cluster="cluster.toml") as client, client.publisher() as publisher:
        publisher.port("move[0]").publish(1, tag=tw.Tag(1 * tw.ms))
    r.run("stop", "--timeout=3s", "--as-outage")
    for node in r.nodes.values():
        node.wait(60)
    for folder in ".", "host0", "host1", "host2":
        write(f"{folder}/bill.py", MODULE % 2)
        write(f"{folder}/cents", "250")
    for node in range(3):
        r.start(node)
    r.wait_ready()


def judge_bills(r, right):
    """Of the move that has waited, and of a new one."""
    with tw.Client(cluster="cluster.toml") as client, client.publisher() as publisher:
        now = client.now() + 10 * tw.ms
        publisher.port("move[0]").publish(1, tag=tw.Tag(now))
        publisher.port("move[1]").advance(tw.Tag(now + 1))
    time.sleep(2)
    bills = [each.value for each in r.saved("billing.charge")]
    assert len(bills) == 2, bills
    return bills != right, f"the bills are {bills}, and should be {right}"
