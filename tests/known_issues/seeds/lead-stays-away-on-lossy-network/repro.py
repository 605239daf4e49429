"""A seed of the random faults, whose network goes on losing 2% of all packets. --control: the next seed.

A change to the consensus may move it to another seed, which `TAGWARDEN_SEEDS=20000` may find.
"""
import os
import subprocess
import sys
from pathlib import Path

TEST = Path(os.environ["TAGWARDEN_CHECKOUT"]) / "build/test-bin/replication_test"
SEED = 202320 + ("--control" in sys.argv)

if not TEST.exists():
    print("could not run: `./dev test` builds", TEST)
    sys.exit(2)
run = subprocess.run([TEST, "--gtest_filter=RandomFaults.NorWhenBootMarksMeetOldAndTriedDisks"], text=True,
                     capture_output=True, env={"TAGWARDEN_FIRST_SEED": str(SEED), "TAGWARDEN_SEEDS": "1"})
# The exit code says nothing, since one seed need not reach all that the test counts.
if "1 test from 1 test suite ran" not in run.stdout:
    print("could not run: the test is gone, or did not end")
    sys.exit(2)
failures = [line for line in run.stdout.splitlines() if line.startswith(f"seed {SEED}:")]
print(failures[0] if failures else f"in seed {SEED}, the lead went home")
sys.exit(1 if "the lead did not go home" in run.stdout else 2 if failures else 0)
