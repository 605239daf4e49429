"""Syncs take 10 ms, but the maxwaits are still derived from a hop of 4 ms."""

import sys

from rig import report_of

report = report_of("--nodes 4 --scale 0.1", trigger="--fault at=0s,node=all,sync=10ms")
avoid = report["budgets"]["avoid"]
share = avoid["informed"] / avoid["owed"]
print(f"{share:.3%} of {avoid['owed']} brake decisions were informed")
sys.exit(0 if share >= 0.999 else 1)
