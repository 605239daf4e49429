"""While a node restarts beside a dead one, a node that cannot see its folder starts with the same place for
boot marks. --control: that one can see it."""

import os
import tempfile

from rig import CONTROL, TW, Rig, main, must, say

FILE = """[ingress.gate]
[federate.book]
type = "Book"
[[connect]]
from = "gate.out"
to = "book.in"
"""


def run():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as other, Rig(FILE) as r:
        os.environ["RUNTIME_DIRECTORY"] = other
        r.begin()
        if r.publish("gate", 1, 10, timeout="15s") != 10:
            raise RuntimeError("nothing was saved: " + r.text())
        r.kill(0), r.kill(1)
        say("another federation starts on the same host")
        must("cp", r.fed, r.dir + "/m.so", other)
        hide = "true" if CONTROL else f"mount -t tmpfs tmpfs {r.dir}"
        must("unshare", "--mount", "sh", "-c",
             f"{hide} && {TW} up {other}/f.toml --nodes 3 --for 10ms --data {other}/data")
        r.start(1)
        if r.publish("gate", 11, 10, timeout="10s") == 10:
            return False, "the shards go on"
        return True, "nothing is saved after the restart: " + r.text()


main(run)
