"""A node with pinned sensors returns from a cut of 10 s, and sends its backlog."""

import sys

from rig import CONTROL, report_of

CUT = "10ms" if CONTROL else "10s"

report = report_of(f"--nodes 4 --scale 0.5 --pinned --for 16s --fault at=3s,node=1,cut={CUT}")
avoid = report["budgets"]["avoid"]
share = avoid["bystander_on_time"] / avoid["bystander_owed"]
print(f"{share:.3%} of {avoid['bystander_owed']} brake decisions of bystanders were on time")
sys.exit(0 if share >= 0.9999 else 1)
