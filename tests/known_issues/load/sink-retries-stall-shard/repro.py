"""3,000 sinks throw for 5 s, while their device is away. --control: 30 of them do."""
import atexit
import json
import os
import shutil
import tempfile
import time

from rig import CONTROL, Cluster, connect, end

flag = tempfile.mkdtemp(prefix="tw-flag-")
atexit.register(shutil.rmtree, flag, True)
away = flag + "/away"
c = Cluster(
    f"""
retention.replay_window = "1s"
[federate.guard]
type = "Source"
count = 3000
pin = 0
[federate.drive]
type = "Device"
count = 3000
params.away = {{ cycle = {json.dumps([away] + [""] * (99 if CONTROL else 0))} }}
deadline = "40ms"
pin = 0
"""
    + connect(("guard.out", "drive.in"))
)
c.start()
c.ready()
time.sleep(2)
open(away, "w").close()
time.sleep(5)
os.unlink(away)
back, worst, calm = time.time(), 0, 0
while time.time() < back + 80 and calm < 3:
    time.sleep(1)
    shard = (c.show()["shards"] or [{}])[0]
    lag = shard.get("lag_ns")
    worst = max(worst, (lag or 0) / 1e9)
    calm = calm + 1 if lag is not None and lag < 5e8 else 0
end(
    1 if worst > 5 else 0,
    f"after the device was back from 5 s away, the guards fell {worst:.1f} s behind; "
    + (f"calm came after {time.time() - back - 2:.0f} s" if calm >= 3 else "no calm in 80 s"),
)
