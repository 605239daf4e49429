"""`low high` passes for `TOO_LOW TOO_HIGH`. --control: only one of the names has that word."""
import tagwarden as tw
from rig import CONTROL, Trouble, main, until

MODULE = """
import enum
import tagwarden as tw

Sent = enum.Enum("Load", %r, start=0)
Read = enum.Enum("Load", %r, start=0)

class Probe(tw.Federate):
    ask = tw.Input(str)
    load = tw.Output(Sent)

    @tw.on(ask, writes=[load])
    def report(self, name):
        self.load.set(Sent[name])

class Guard(tw.Federate):
    load = tw.Input(Read)
    read = tw.Output(str)

    @tw.on(load, writes=[read])
    def tell(self, load):
        self.read.set(load.name)
"""
FILE = """
module = "quay.py"
ingress.gate = {}
federate.probe.type = "Probe"
federate.guard.type = "Guard"
subscriber.books.from = "guard.read"
connect = [{ from = "gate", to = "probe.ask" }, { from = "probe.load", to = "guard.load" }]
"""


def scenario(rig):
    rig.write("quay.py", MODULE % ("low high", "LOW TOO_HIGH" if CONTROL else "TOO_LOW TOO_HIGH"))
    rig.write("fed.toml", FILE)
    checked = rig.tw("check", "fed.toml", check=False)
    if checked.returncode:
        if "Give both the same" not in checked.stderr:
            raise Trouble(checked.stderr)
        return False, "check refused the connection"
    rig.create(1)
    with tw.Client(cluster="cluster.toml") as client, client.publisher() as publisher:
        publisher.port("gate", str).publish("high")
    read = until(rig.tail("--durable", "books"), 20, "the guard")[0]["value"]
    return read == "TOO_HIGH", f"the probe sent high, and the guard read {read}"


main(scenario)
