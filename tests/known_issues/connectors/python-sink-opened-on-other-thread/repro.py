"""A pinned Python sink opens an SQLite connection in open(), and uses it only in its deliveries.

With --control the sink has no command_period.
"""
import os

from rig import CONTROL, main, until

MODULE = """
import sqlite3
import tagwarden as tw

class Drive(tw.Sink):
    brake = tw.Input(int)

    def open(self) -> None:
        self.journal = sqlite3.connect("journal.db", isolation_level=None)
        self.journal.execute("CREATE TABLE IF NOT EXISTS commands (id TEXT PRIMARY KEY)")

    @tw.on(brake)
    def apply(self, command) -> None:
        self.journal.execute("INSERT OR IGNORE INTO commands VALUES (?)", [command.id])
        open("applied", "w").close()

    def fail_safe(self) -> None:
        pass
"""

FILE = """
module = "drive.py"
[ingress.gate]
[federate.drive]
type = "Drive"
pin = 0
deadline = "2s"
%s
[[connect]]
from = "gate"
to = "drive.brake"
""" % (
    "" if CONTROL else 'command_period = "1s"'
)


def scenario(rig):
    rig.write("drive.py", MODULE)
    rig.write("fed.toml", FILE)
    rig.create(1, healthy=False)
    until(lambda: "ready" in rig.nodes[0].log(), 20, "the node")
    rig.ask("publish", "gate", input="1\n")
    applied = bool(until(lambda: os.path.exists("applied"), 10))
    error = next(
        (line for line in rig.nodes[0].log().splitlines() if line.startswith("sqlite3.")), "no error"
    )
    return not applied, f"the command was applied: {applied}; {error}"


main(scenario)
