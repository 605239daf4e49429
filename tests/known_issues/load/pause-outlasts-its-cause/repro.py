"""Three nodes, each with a realtime shard that takes 75% of its thread. One is paused for 2 s. --control: no
pause."""
import signal
import time

from rig import CONTROL, Cluster, connect, end

text = '[[apart]]\nfederates = ["lidar0", "lidar1", "lidar2"]\n'
for i in range(3):
    text += (
        f'[federate.lidar{i}]\ntype = "Source"\n[federate.guard{i}]\ntype = "Busy"\ncount = 50\nparams.lasts'
        f' = "150us"\nmaxwait = "30ms"\n[[together]]\nfederates = ["lidar{i}", "guard{i}"]\n'
        + connect((f"lidar{(i + 1) % 3}.out", f"guard{i}.in"))
    )
c = Cluster(text)
c.start()
c.ready()
time.sleep(3)
if max(s.get("lag_ns", 0) for s in c.show()["shards"]) > 2e8:
    end(3, "this host cannot carry the load in calm")
if not CONTROL:
    c.signal(1, signal.SIGSTOP)
    time.sleep(2)
    c.signal(1, signal.SIGCONT)
over, last, worst = time.time(), 0, 0
while time.time() < over + 25:
    time.sleep(1)
    # Shard 1 is the paused node's own.
    lag = max(s.get("lag_ns", 0) for s in c.show()["shards"] if s["id"] != 1) / 1e9
    worst = max(worst, lag)
    if lag > 0.3 and time.time() - over < last + 3:
        last = time.time() - over
end(
    1 if last > 5 else 0,
    (
        f"a shard of a node that had no fault fell {worst:.1f} s behind, and was over 0.3 s behind until"
        f" {last:.0f} s after the pause"
    ),
)
