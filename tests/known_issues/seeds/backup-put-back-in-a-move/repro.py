"""A seed of the random faults, with a backup and a restart in a move. --control: the next seed.

A change to the consensus may move it to another seed, which `TAGWARDEN_SEEDS=20000` should find.
"""
import os
import subprocess
import sys
from pathlib import Path

TEST = Path(os.environ["TAGWARDEN_CHECKOUT"]) / "build/test-bin/replication_test"
SEED = 104942 + ("--control" in sys.argv)

if not TEST.exists():
    print("could not run: `./dev test` builds", TEST)
    sys.exit(2)
run = subprocess.run([TEST, "--gtest_filter=RandomFaults.NorWhenANewHolderWasFilled*"], text=True,
                     capture_output=True, env={"TAGWARDEN_FIRST_SEED": str(SEED), "TAGWARDEN_SEEDS": "1"})
stalls = "the shard did not recover" in run.stdout
print(f"in seed {SEED}, the shard", "did not recover" if stalls else "recovered")
sys.exit(int(stalls))
