"""A large fleet is still missing decisions 3 s after its nodes are started again."""

import sys

from rig import report_of

report = report_of("--field --nodes 8 --scale 0.01 --for 15s --fault at=4s,node=all,kill=6s", "--scale 0.35")
outage = max(report["vehicles"]["lapses"], key=lambda lapse: lapse["missed"])
sys.exit(1 if outage["until_ns"] > 13e9 else 0)
