"""A node restarts while a place is vacant, and one disk is lost later. --control: there is no such
restart."""

from rig import CONTROL, Rig, main, need, say, until

FILE = """[ingress.gate]
[federate.book]
type = "Book"
[[connect]]
from = "gate.out"
to = "book.in"
"""


def run():
    with Rig(FILE) as r:

        def send(first, count):
            if r.publish("gate", first, count, timeout="15s") != count:
                raise RuntimeError(f"{first} was not saved: " + r.text())

        r.begin()
        send(1, 10)
        r.kill(2)
        need(lambda: r.text().count("the place of n2 is vacant") == 2, 15, "the vacancy")
        if not CONTROL:
            r.kill(0), r.start(0)
        send(11, 10)
        say("n0 and n1 lose power, n1's disk is replaced, and all three start")
        r.kill(0), r.kill(1)
        r.replace(1)
        for node in range(3):
            r.start(node)
        if until(r.whole, 25):
            return False, "the shards go on"
        print(r.text())
        own = next(c for c in r.status()["shards"][0]["copies"] if c["node"] == "n0")
        return (
            True,
            (
                f"no shard is led 25 s after all three nodes are up. The sound copy on n0 is {own['role']}:"
                f" {own['detail']}"
            ),
        )


main(run)
