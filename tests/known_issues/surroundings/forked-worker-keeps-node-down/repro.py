"""A worker that a Python sink forks with multiprocessing keeps the node's port after the node is killed."""
import os
import signal
import time

from rig import CONTROL, main

MODULE = """
import multiprocessing
import subprocess
import time

import tagwarden as tw


def sound():
    time.sleep(60)


class Horn(tw.Sink):
    given = tw.Input(int)

    @tw.on(given)
    def take(self, delivery: tw.Delivery[int]) -> None:
        if CONTROL:
            worker = subprocess.Popen(["sleep", "60"], close_fds=False)
        else:
            worker = multiprocessing.Process(target=sound, daemon=True)
            worker.start()
        with open("workers", "a") as file:
            print(worker.pid, file=file)
""".replace("CONTROL", str(CONTROL))
FEDERATION = """
module = "horn.py"
ingress.gate = {}
federate.horn = { type = "Horn" }
connect = [{ from = "gate.out", to = "horn.given" }]
"""


def test(rig):
    rig.create(FEDERATION, nodes=1, files={"horn.py": MODULE})
    rig.start_all()
    rig.run("publish", "gate", lines=[1]).check_returncode()
    time.sleep(2)
    try:
        rig.nodes[0].kill()
        rig.nodes[0].wait()
        rig.start(0)
        time.sleep(12)
        code = rig.nodes[0].poll()
        last = open("n0.log").read().splitlines()[-1]
        return code is not None, f"the restarted node's exit code is {code}: {last}"
    finally:
        rig.nodes[0].kill()
        for pid in open("workers").read().split():
            os.kill(int(pid), signal.SIGKILL)


main(test)
