"""The benchmark's `burst`, scattered over 20,000 federates. --control: it has 400 machines, on four nodes."""

import json
import subprocess
import sys

from rig import CHECKOUT, CONTROL

smaller = ["--size", "400", "--nodes", "4"] if CONTROL else []
subprocess.run([f"{CHECKOUT}/bench/measure", "burst", "--scattered", "--json", "runs.json", *smaller],
               check=False)
with open("runs.json") as file:
    [run] = json.load(file)["runs"]
share = run["on_time"] / run["owed"]
print(f"{share:.3%} of {run['owed']} sums were on time")
sys.exit(0 if share >= 0.999 else 1)
