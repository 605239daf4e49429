"""A sensor drives through a dead spot. Do readings far older than stale_after arrive, stamped as new?"""
import sys
import time

from rig import CONTROL, main
from radio import NEAR, Radio, cluster_on

MODULE = """
import tagwarden as tw

class Ledger(tw.Federate):
    reading = tw.Input(int)
    booked = tw.Output(int)

    @tw.on(reading, writes=[booked])
    def book(self, reading: int) -> None:
        self.booked.set(reading)
"""
FILE = """name = "quay"
module = "quay.py"
ingress.meter = { %s }
federate.ledger = { type = "Ledger"%s }
connect = [{ from = "meter.out", to = "ledger.reading" }]
"""


SENSOR = """
import time, tagwarden as tw
client = tw.Client(cluster="cluster.toml", timeout=None)
meter = client.publisher().port("meter", int)
while True:
    meter.try_publish(client.now()), time.sleep(0.1)
"""


def test(rig):
    import tagwarden as tw

    radio = Radio(rig)
    rig.create(
        FILE % ('stale_after = "200ms"', ""),
        keys=True,
        files={"quay.py": MODULE, "cluster.toml": cluster_on(NEAR, NEAR, NEAR)},
    )
    rig.start_all()
    reader = tw.Client(cluster="cluster.toml").subscribe("ledger.booked", of=int)
    rig.spawn([*radio.inside, sys.executable, "-c", SENSOR])
    assert reader.next(20)
    worst = {}
    for seconds in (1.5, 3, 8):
        time.sleep(1), radio.works(CONTROL), time.sleep(seconds), radio.works(True), time.sleep(4)
        ages = [(message.tag.time - message.value) // tw.ms for message in reader.take(1000, 5)]
        worst[seconds] = (sum(age > 1000 for age in ages), max(ages))
    return (
        any(count for count, _ in worst.values()),
        (
            "stale_after is 200 ms. By the dead spot's seconds: (readings stamped over 1 s after they were"
            f" published, the oldest in ms): {worst}"
        ),
    )


main(test)
