"""The only leader of a shard falls silent. Does a subscriber give up after its timeout?"""
import signal
import subprocess
import time

from rig import CONTROL, HERE, main

FEDERATION = f"""
module = "{HERE}/echo.py"
[ingress.gate]
pin = "n0"
[federate.echo]
type = "Echo"
[[connect]]
from = "gate.out"
to = "echo.given"
"""


def test(rig):
    rig.create(FEDERATION)
    rig.start_all()
    tail = rig.spawn(rig.command("tail", "gate.out", "--timeout", "2s"), stderr=subprocess.PIPE)
    tail.stderr.readline()
    rig.nodes[0].send_signal(signal.SIGKILL if CONTROL else signal.SIGSTOP)
    began = time.time()
    tail.communicate(timeout=60)
    took = time.time() - began
    return took > 9, f"`tail --timeout 2s` exits with {tail.returncode} after {took:.1f} s"


main(test)
