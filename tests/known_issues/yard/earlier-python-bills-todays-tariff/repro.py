"""Moves saved under one tariff are billed by the next, if only a data file beside the module has changed.

--control: the tariff is in a Python file beside it instead.
"""
import json
import time

from rig import CONTROL, main, write
import tagwarden as tw

FILE = """module = "bill.py"
retention.replay_window = "forever"
ingress.move = { count = 2, tags = "client" }
federate.billing = { type = "Billing", complete = true }
connect = [{ from = "move", to = "billing.moves" }]
"""
MODULE = """import json, pathlib
import tagwarden as tw
%s
RELEASE = %d

class Billing(tw.Federate):
    moves = tw.WideInput(int)
    charge = tw.Output(str)

    @tw.on(moves, writes=[charge])
    def bill(self, moves):
        self.charge.set(f"release {RELEASE}: {moves * CENTS}")
"""


def release(number, cents):
    if CONTROL:
        return {"bill.py": MODULE % ("from tariff import CENTS", number), "tariff.py": f"CENTS = {cents}\n"}
    read = 'CENTS = json.loads(pathlib.Path(__file__).with_name("tariff.json").read_text())["cents"]'
    return {"bill.py": MODULE % (read, 1), "tariff.json": json.dumps({"cents": cents})}


def test(r):
    r.deploy(FILE, release(1, 100))
    with tw.Client(cluster="cluster.toml") as client, client.publisher() as publisher:
        for tag in 1 * tw.ms, 2 * tw.ms:  # move[1] is silent, so these wait.
            publisher.port("move[0]").publish(1, tag=tw.Tag(tag))
    for n in range(3):
        for name, text in release(2, 250).items():
            write(f"host{n}/{name}", text)
        r.nodes[n].terminate(), r.nodes[n].wait()
        r.start(n)
        time.sleep(2)
    healthy = r.run("status").returncode == 0
    with tw.Client(cluster="cluster.toml") as client, client.publisher() as publisher:
        now = client.now() + 10 * tw.ms
        publisher.port("move[0]").publish(1, tag=tw.Tag(now))
        publisher.port("move[1]").advance(tw.Tag(now + 1))
    time.sleep(1)
    bills = [m.value for m in r.saved("billing.charge")]
    assert bills or "LACKS THE CODE" in r.run("status").stdout, "nothing was billed"
    return (
        any(not bill.endswith(" 100") for bill in bills[:2]),
        (
            f"two moves were saved at 100 cents, and one at 250; the bills are {bills}; "
            f"status was {'healthy' if healthy else 'not healthy'}"
        ),
    )


main(test)
