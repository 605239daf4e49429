"""A restart adds a value that a running client has another name for. --control: the client comes later."""
import enum

import tagwarden as tw
from rig import CONTROL, main, until

MODULE = """
import enum
import tagwarden as tw

Path = enum.Enum("Path", "%s", start=0)

class Guard(tw.Federate):
    path = tw.Input(Path)
    read = tw.Output(str)

    @tw.on(path, writes=[read])
    def tell(self, path):
        self.read.set(str(path))
"""
FILE = """
module = "guard.py"
ingress.gate = {}
federate.guard.type = "Guard"
subscriber.books.from = "guard.read"
connect = [{ from = "gate", to = "guard.path" }]
"""
GROWN = "CLEAR SLOW FAST_LANE"
Path = enum.Enum("Path", "CLEAR SLOW BLOCKED", start=0)


def grow(rig):
    rig.write("guard.py", MODULE % GROWN)
    rig.ask("restart", "--allow-outage")
    rig.healthy()


def scenario(rig):
    rig.write("guard.py", MODULE % "CLEAR SLOW")
    rig.write("fed.toml", FILE)
    rig.create(1)
    if CONTROL:
        grow(rig)
    with tw.Client(cluster="cluster.toml") as client, client.publisher() as publisher:
        try:
            gate = publisher.port("gate", Path)
        except tw.ClientError as error:
            if "value 2" not in str(error):
                raise
            return False, f"refused: {error}"
        grow(rig)
        gate.publish(Path.BLOCKED)
    read = until(rig.tail("--durable", "books"), 20, "the guard")[0]["value"]
    return read == "Path.FAST_LANE", f"the client sent {Path.BLOCKED}, and the guard read {read}"


main(scenario)
