"""A ledger's sender is down until the quota, and returns; a neighbour waits with 3 MB."""
import time

from rig import CONTROL, MIB, Cluster, connect, end, stored

c = Cluster(
    """
retention.quota = "16MiB"
[federate.meter]
type = "Source"
params.bytes = 10000
pin = 1
[federate.crane]
type = "Source"
pin = 2
[federate.ledger]
type = "Join"
pin = 1
[ingress.note]
pin = 1
[ingress.approval]
tags = "client"
pin = 1
[ingress.other]
pin = 1
[federate.report]
type = "Join"
pin = 1
[federate.unrelated]
type = "Join"
pin = 1
"""
    + connect(
        ("meter.out", "ledger.in"),
        ("crane.out", "ledger.in"),
        ("note.out", "report.in"),
        ("approval.out", "report.in"),
        ("other.out", "unrelated.in"),
    )
)
LINE = '{"n": 1, "data": ""}\n'
END = '{"port": "approval", "end": true}\n'


def well(status):
    return all(x["leader"] and not x["hold"] and stored(x) < 16 * MIB for x in status["shards"])


c.start()
c.ready()
if not CONTROL and c.run("publish", "note", input=6 * LINE.replace('""', f'"{"x" * 500_000}"')).returncode:
    end(2, "the note was not saved")
time.sleep(3)
c.kill(2)
if not c.wait_until(lambda s: any(stored(x) >= 16 * MIB for x in s["shards"]), 40):
    end(2, "the quota was not reached")
time.sleep(2)
c.show()
c.start(2)
time.sleep(3)
recovered = c.wait_until(well, 30)
last = c.show()
print(c.run("status").stdout)
other = c.run("publish", "other", "--timeout", "5s", input=LINE)
if recovered and not other.returncode:
    end(0, "the ledger caught up once its sender was back, and ingress is taken")
if c.dead() or not all(x["leader"] for x in last["shards"]):
    end(2, "a node is down")
print(c.run("why", "ledger").stdout, other.stderr)
c.run("publish", input=END)
print("once the report's own client spoke:", "well" if c.wait_until(well, 20) else "still full")
end(
    1 if any(x["hold"] == "quota" for x in last["shards"]) and other.returncode else 2,
    f"33 s after its sender returned, the ledger has not run its backlog: holds"
    f" {[x['hold'] for x in last['shards']]}, and an unrelated publish exits with {other.returncode}",
)
