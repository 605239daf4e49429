"""Gateways have only TCP, which resends a lost packet too late for their watchdogs."""

import sys

from rig import CHECKOUT, CONTROL, report_of

lossy = [f"{CHECKOUT}/tools/lossy", "0%" if CONTROL else "1%"]
stops = report_of("--nodes 4 --scale 0.1 --gateways 2", under=lossy)["gateways"]["fail_safe_stops"]
print(f"{stops} fail-safe stops")
sys.exit(1 if stops else 0)
