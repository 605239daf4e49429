"""A client on a line of 600 kbit/s publishes one message of 1 MB, which takes 14 s to cross."""
import os
import sys

if "--inside" not in sys.argv:
    os.environ["PATH"] += ":/usr/sbin"
    if os.system("unshare --net tc qdisc add dev lo root tbf rate 1mbit burst 10kb latency 100ms") != 0:
        print("this needs root, for a network namespace and tc")
        sys.exit(3)
    os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--inside"])
import subprocess
import time

from rig import CONTROL, main

MODULE = """
import tagwarden as tw

class Archive(tw.Sink):
    photo = tw.Input(str)

    @tw.on(photo)
    def keep(self, photo: tw.Delivery[str]) -> None:
        pass
"""
FEDERATION = """
module = "archive.py"
[ingress.camera]
[federate.archive]
type = "Archive"
[[connect]]
from = "camera.out"
to = "archive.photo"
"""


def test(rig):
    subprocess.run("ip link set lo up mtu 1500".split(), check=True)
    rig.create(FEDERATION, nodes=1, files={"archive.py": MODULE})
    rig.start_all()
    subprocess.run("tc qdisc add dev lo root tbf rate 600kbit burst 10kb latency 100ms".split(), check=True)
    began = time.time()
    done = rig.run(
        "publish",
        "camera",
        "--timeout",
        "70s",
        lines=["x" * 250_000] * 4 if CONTROL else ["x" * 1_000_000],
        timeout=110,
    )
    return (
        done.returncode != 0,
        (
            f"exit {done.returncode} after {time.time() - began:.0f} s, with {len(done.stdout.splitlines())} "
            f"receipts {done.stderr.splitlines()[-1:] if done.returncode else ''}"
        ),
    )


main(test)
