"""Two shards of 40 accounts wait for a dead node until their quotas. Each sends the other a small tick. The
node returns. --control: only one of them sends the tick."""
import time

from rig import CONTROL, Cluster, connect, end

text = """
retention.quota = "4MiB"
[federate.meter]
type = "Source"
params.bytes = 3000
pin = 2
[federate.crane]
type = "Source"
timers.tick.period = "1s"
pin = 3
"""
wires = []
for i in 0, 1:
    text += f'[federate.account{i}]\ntype = "Account"\ncount = 40\nparams.work = 30000\npin = {i}\n'
    text += f'[federate.clock{i}]\ntype = "Source"\ntimers.tick.period = "100ms"\npin = {i}\n'
    text += f'[federate.display{i}]\ntype = "Join"\npin = {0 if CONTROL else 1 - i}\n'
    wires += [
        ("meter.out", f"account{i}.in"),
        ("crane.out", f"account{i}.in"),
        (f"clock{i}.out", f"display{i}.in"),
    ]
c = Cluster(text + connect(*wires), nodes=4)
c.start()
c.ready()
time.sleep(2)
c.kill(3)
time.sleep(20)
c.show()
c.start(3)
time.sleep(10)


def done(s):
    return max(x.get("now_ns", 0) for x in s["shards"]) - max(x.get("lag_ns", 0) for x in s["shards"])


before = done(c.show())
if c.wait_until(lambda s: all(x["leader"] and x["lag_ns"] < 2e9 for x in s["shards"]), 30):
    end(0, "the accounts caught up once the node was back")
status = c.show()
moved = (done(status) - before) / 1e9
end(
    1 if moved < 1 else 0,
    (
        f"from 10 s to 40 s after the node was back, the accounts moved on by {max(moved, 0):.1f} s; holds:"
        f" {[s.get('hold') for s in status['shards']]}; status says:"
        f" {[t['text'] for t in status['troubles'] if t['kind'] == 'cut_off']}"
    ),
)
