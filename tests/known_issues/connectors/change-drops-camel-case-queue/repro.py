"""In a change, a Python reader gains its C++ sender's `NoEcho`. --control: its `blind`."""
import os
import subprocess

from rig import CONTROL, PREFIX, Trouble, main, until

HERE = os.path.dirname(os.path.abspath(__file__))
MODULE = """
import enum
import tagwarden as tw

class Path(enum.Enum):
    CLEAR = 0
    BLOCKED = 1
    %s

class Guard(tw.Federate):
    path = tw.Input(Path)

    @tw.on(path)
    def note(self, path):
        pass
"""
FILE = """
module = ["module.so", "guard.py"]
ingress.gate = {}
federate.lidar.type = "Lidar"
federate.guard.type = "Guard"
subscriber.books.from = "lidar.path"
connect = [{ from = "gate", to = "lidar.ask" }, { from = "lidar.path", to = "guard.path", after = "60s" }]
"""


def scenario(rig):
    subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", f"-I{PREFIX}/include", f"{HERE}/module.cpp",
                    "-o", "module.so"], check=True)
    rig.write("guard.py", MODULE % "")
    rig.write("fed.toml", FILE)
    rig.create(1)
    books = rig.tail("--durable", "books")
    rig.ask("publish", "gate", input="1")
    until(books, 20, "the lidar")
    rig.ask("stop")
    rig.nodes[0].wait(30)
    rig.write("guard.py", MODULE % ("BLIND = 3" if CONTROL else "NO_ECHO = 2"))
    rig.write("fed.toml", FILE + 'subscriber.audit.from = "lidar.path"\n')
    changed = rig.ask("change", "fed.toml", "--data", "data", check=False)
    lost = "--drop-messages" in changed.stdout
    if changed.returncode and not lost:
        raise Trouble(changed.stdout + changed.stderr)
    return lost, " ".join(changed.stdout.split())


main(scenario)
