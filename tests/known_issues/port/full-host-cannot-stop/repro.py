"""Nodes share three processors with more vehicles than those can carry, and their stop ends as an outage."""

import os
import subprocess
import sys
import tempfile

from rig import CHECKOUT, CONTROL

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-3:])
with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
    said = subprocess.run([f"{CHECKOUT}/examples/port/run", "--data", f"{folder}/data", "--field",
                           "--nodes=3", "--for=5s", "--scale", "0.01" if CONTROL else "0.15"],
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False).stdout
print(said)
sys.exit(0 if "Stopped at tag" in said else 1 if "Ended as an outage" in said else 2)
