"""The first stages of five chains are late, which only the second stages should have to time out."""

import sys

from rig import report_of

DUE = 5 * 20  # Two seconds at 10 Hz.
LATE = " ".join(f"--fault at=3s,federates=yard[{first}],delay=80ms,for=2s" for first in range(0, 60, 12))

SLOW_HOPS = "--nodes 4 --scale 0.05 --fault at=0s,node=all,delay=1ms --fault at=0s,node=all,sync=2ms"

timeouts = report_of(SLOW_HOPS, trigger=LATE)["timeouts"]
print(f"{timeouts} timeouts, where the late stages account for {DUE}")
sys.exit(0 if timeouts <= 1.1 * DUE else 1)
