"""140 senders each give one sink 1 MB at one tag, and it is then released. --control: 100 senders."""
import time

from rig import CONTROL, Cluster, connect, end

SENDERS = 100 if CONTROL else 140

c = Cluster(
    f"""
federate.camera = {{ type = "Spread", count = {SENDERS}, params = {{ bytes = 1000000, at = 4 }} }}
federate.archive.type = "Drain"
"""
    + connect(("camera.out", "archive.in")),
    nodes=1,
    copies=1,
)


def reasons(status):
    return [each["reason"] for shard in status["shards"] for each in shard["quarantined"]]


def is_past(status):
    return all(shard["now_ns"] - shard["lag_ns"] > 8e9 for shard in status["shards"])


c.start()
c.ready()
status = c.wait_until(lambda status: reasons(status) or is_past(status), 30)
if not status:
    end(2, "the large messages were not handled in time")
if not reasons(status):
    end(0, f"the sink took {SENDERS} MB at one tag")
code = c.run("release", "archive").returncode
time.sleep(3)
status = c.wait_until(lambda status: all(shard["leader"] for shard in status["shards"]), 10)
if not status:
    end(2, "no leader answers after the release")
if not reasons(status):
    end(0, "the release has helped")
reason = reasons(status)[0]
end(1 if "it would be given" in reason else 2, f"release exits with {code}, and it is still out: {reason}")
