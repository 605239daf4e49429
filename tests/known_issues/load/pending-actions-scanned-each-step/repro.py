"""A federate with a 1 ms timer has 200,000 actions scheduled an hour ahead, and then does nothing at its
ticks. --control: it has as many, and also keeps a `retry` scheduled, which is more work."""
import time

from rig import CONTROL, Cluster, end

c = Cluster(
    f"""
[federate.book]
type = "Book"
params = {{ orders = 200000, retries = {"true" if CONTROL else "false"} }}
""",
    nodes=1,
    copies=1,
)
c.start()
c.ready()
lags = []
for _ in range(4):
    time.sleep(6)
    lags.append(round(c.show()["shards"][0]["lag_ns"] / 1e9, 1))
end(1 if lags[-1] > 3 and lags[-1] > lags[-2] else 0, f"its lag every 6 s: {lags} s")
