"""A container's first process gets SIGTERM while its program loads. --control: once it is ready."""
# Needs root.
import os
import signal

from rig import CONTROL, TW, main, until

MODULE = """
import tagwarden as tw


class Drive(tw.Sink):
    go = tw.Input(int)

    @tw.on(go)
    def apply(self, command):
        pass
"""
FILE = """
module = "drive.py"
ingress.lever = {}
federate.drive = { type = "Drive" }
connect = [{ from = "lever", to = "drive.go" }]
"""


def child_of(box):
    with open(f"/proc/{box.pid}/task/{box.pid}/children") as file:
        return int(file.read() or 0)


def scenario(rig):
    rig.write("drive.py", MODULE)
    rig.write("fed.toml", FILE)
    rig.create(1)
    rig.end(rig.nodes[0])
    box = rig.start("n0", "unshare", "--pid", "--fork", "--kill-child", "--mount-proc", TW, "node",
                    "fed.toml", "--cluster", "cluster.toml", "--data", "data", "--name", "n0",
                    "--no-realtime")
    while not (node := child_of(box)):
        pass
    if CONTROL:
        until(lambda: "ready on" in box.log(), 30, "the node's start")
    os.kill(node, signal.SIGTERM)
    runs_on = not until(lambda: box.poll() is not None, 15)
    return runs_on, "15 s after SIGTERM the node runs on" if runs_on else "the node has ended"


main(scenario)
