"""A federate beside a cycle across shards works for 30 s into a stop. --control takes the seed before."""

import os
import subprocess
import sys

SEED = 611253 if "--control" in sys.argv else 611254

simulator = f"{os.environ['TAGWARDEN_CHECKOUT']}/build/bin/tagwarden-sim"
done = subprocess.run([simulator, f"--seeds={SEED}"], stdout=subprocess.PIPE, text=True)
shown = [line for line in done.stdout.splitlines() if "into the stop, and no ring held it up" in line]
print((shown or done.stdout.splitlines())[-1])
sys.exit(1 if shown else 2 if done.returncode else 0)
