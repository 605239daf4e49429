"""A move from before an `apply --stop` is sent after it, and gets its price. With --control nothing stops."""
from port import SOURCE, bills, park, release, up
from rig import CONTROL, main


def scenario():
    cluster = up()
    wiring = "" if CONTROL else '[subscriber.more]\nfrom = "ledger.charge"\n'
    cluster.tw("apply", release(SOURCE, price=7, extra=wiring), "--stop")
    cluster.publish([{"port": "vehicle", "tag": "0s", "value": 1}])
    park(cluster)
    [price] = bills(cluster)
    return price != 5, f"a move from when the price was 5 is billed at {price}"


main(scenario)
