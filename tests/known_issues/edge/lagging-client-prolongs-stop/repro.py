"""A client steadily sends readings with tags from before the stop, as when it works off a backlog, during an
`apply --stop`. How long does an unrelated guard stand? With --control its tags are current."""
import sys
import time

from rig import CONTROL, main, put

MODULE = """import tagwarden as tw
class Ledger(tw.Federate):
    reading = tw.Input(int)
    @tw.on(reading)
    def book(self, reading): pass
class Guard(tw.Federate):
    tick = tw.Timer(period=100 * tw.ms)
    brake = tw.Output(int)
    @tw.on(tick, writes=[brake])
    def decide(self): self.brake.set(0)
"""
FILE = """name = "quay"
module = "m.py"
ingress.meter = { tags = "client", pin = 0 }
federate.ledger = { type = "Ledger", pin = 1 }
federate.guard = { type = "Guard", count = %d }
connect = [{ from = "meter.out", to = "ledger" }]
"""
METER = """import time, tagwarden as tw
client = tw.Client(cluster="cluster.toml")
meter = client.publisher().port("meter")
for number in range(10**6):
    meter.publish(number, tw.Tag(%s, 0)), time.sleep(0.005)
"""


def test(rig):
    import tagwarden as tw

    rig.create(FILE % 1, files={"m.py": MODULE}), rig.start_all()
    rig.spawn([sys.executable, "-c", METER % ("client.now()" if CONTROL else "number")]), time.sleep(1)
    put("new.toml", FILE % 2)
    with tw.Client(cluster="cluster.toml", timeout=90) as client, client.subscribe("guard[0].brake") as feed:
        apply = rig.spawn(rig.command("apply", "new.toml", "--stop", "--timeout", "30s"))
        longest, last = 0, time.time()
        for _ in iter(lambda: feed.next(90), None):
            longest, last = max(longest, time.time() - last), time.time()
            if apply.poll() is not None:
                break
    return longest > 20, f"the guard gave no command for {longest:.1f} s; apply exits with {apply.poll()}"


main(test)
