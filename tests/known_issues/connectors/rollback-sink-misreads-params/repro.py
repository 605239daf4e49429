"""A sink is rolled back to code that b8dfaeb kept, with another Params enum. --control: not kept."""
import os

import rig as rig_module
from rig import CONTROL, PREFIX, Trouble, main, until

MODULE = """
import enum
from dataclasses import dataclass
import tagwarden as tw

Mode = enum.Enum("Mode", "%s", start=0)

class Drive(tw.Sink):
    @dataclass(frozen=True)
    class Params:
        mode: Mode = Mode(0)
    go = tw.Input(int)

    @tw.on(go)
    def apply(self, command):
        with open(f"mode-{command.value}", "w") as file:
            file.write(self.params.mode.name)

class Guard(tw.Federate):
    ask = tw.Input(int)
    go = tw.Output(int)

    @tw.on(ask, writes=[go])
    def relay(self, number):
        self.go.set(number)
"""
FILE = """
module = "drive.py"
ingress.gate = {}
federate.drive = { type = "Drive", params.mode = %d }
federate.guard.type = "Guard"
connect = [{ from = "gate", to = "guard.ask" }, { from = "guard.go", to = "drive.go" }]
"""


def use(prefix):
    """Goes on with the programs that are installed there."""
    if not prefix:
        raise Trouble("set TAGWARDEN_EARLIER to where b8dfaeb is installed")
    rig_module.TW = f"{prefix}/bin/tagwarden"
    os.environ["PYTHONPATH"] = f"{prefix}/lib/python3/dist-packages"


def stop(rig):
    rig.ask("stop")
    for node in rig.nodes.values():
        node.wait(30)


def refusal(rig, name=0):
    """Starts a node, and returns why it did not start, if it did not."""
    node = rig.node(name)
    until(lambda: node.poll() is not None or "ready on" in node.log(), 30, "the node")
    if node.poll() is None:
        rig.healthy()
        return None
    if "no longer fits" not in node.log():
        raise Trouble(node.log()[-300:])
    return node.log().split("no longer fits")[1].splitlines()[1].strip()


def mode(rig, number):
    rig.ask("publish", "gate", input=str(number))
    name = f"mode-{number}"
    return until(lambda: os.path.exists(name) and open(name).read(), 20, "the delivery")


def scenario(rig):
    use(os.environ.get("TAGWARDEN_EARLIER"))
    first = MODULE % "HALT CREEP RUSH"
    rig.write("drive.py", first)
    rig.write("fed.toml", FILE % 1)
    rig.create(1)
    stop(rig)
    rig.write("drive.py", MODULE % "HALT RUSH CREEP")
    rig.write("fed.toml", FILE % 2)
    rig.ask("change", "fed.toml", "--data", "data")
    refusal(rig)
    stop(rig)
    use(PREFIX)
    if refusal(rig):
        raise Trouble("unchanged code did not start")
    planned = mode(rig, 1)
    stop(rig)
    rig.write("drive.py", first + "# Another version.\n" * CONTROL)
    if why := refusal(rig):
        return False, f"refused: {why}"
    now = mode(rig, 2)
    return now != planned, f"the drive was planned to {planned}, and after the rollback does {now}"


main(scenario)
