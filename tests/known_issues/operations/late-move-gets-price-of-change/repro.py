"""A move from before a stop that adds a param is sent after it, and gets its price. --control adds none."""
from port import SOURCE, bills, park, release, up
from rig import CONTROL, main


def scenario():
    cluster = up()
    source = SOURCE if CONTROL else SOURCE.replace("price: int = 0", "price: int = 0\n        fee: int = 0")
    cluster.tw("apply", release(source, price=7), "--stop")
    cluster.publish([{"port": "vehicle", "tag": "0s", "value": 1}])
    park(cluster)
    [price] = bills(cluster)
    return price != 5, f"a move from when the price was 5 is billed at {price}"


main(scenario)
