"""In a calm run, a few vehicles on a bad radio make a fail-safe stop."""

import sys

from rig import report_of

report = report_of("--nodes 8 --scale 0.01 --free-running --vehicles 8", "--scale 0.35 --radio --for 30s")
sys.exit(1 if report["vehicles"]["fail_safe_stops"] else 0)
