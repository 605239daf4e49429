"""Five zones send more than their shards' threads can run. --control: they send only twice as much."""

import sys

from rig import CONTROL, report_of

outside = report_of(f"--nodes 4 --scale 0.5 --surge {2 if CONTROL else 20}")["budgets"]["outside"]
share = outside["on_time"] / outside["owed"]
print(f"{share:.3%} of {outside['owed']} brake decisions outside the surge were on time")
sys.exit(0 if share >= 0.999 else 1)
