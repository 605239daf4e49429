"""Two durable subscribers of one shard are away. `audit` is owed one small message, and `books` fills the
quota. `books` comes back and reads everything. --control has `books` there from the start; `audit` stays away
in both."""
import time

from rig import Rig, main, until


def run(control):
    with Rig(
        """retention.quota = "64MiB"
retention.replay_window = "2s"
[ingress.gate]
[ingress.hatch]
[federate.adder]
type = "Adder"
[[connect]]
from = "gate.out"
to = "adder.in"
[[connect]]
from = "hatch.out"
to = "adder.in"
[subscriber.books]
from = "gate.out"
[subscriber.audit]
from = "hatch.out"
""",
        nodes=1,
    ) as r:
        r.init()
        r.start_all()
        assert until(r.healthy, 30), r.log(0)
        assert r.publish("hatch", 1, 1)[0] == 1

        def read():
            return open(r.dir + "/books").read().count("\n")

        if control:
            r.spawn("tail", "--durable", "books", "--follow", out="books")
        saved = 0
        while saved < 800:
            got, said = r.publish("gate", saved + 1, 40, 100_000, "6s")
            saved += got
            if got < 40:
                break
            time.sleep(0.5)
        time.sleep(8)
        if not control:
            r.spawn("tail", "--durable", "books", "--follow", out="books")
        assert until(lambda: read() >= saved, 30, 1)

        def size():
            return r.status()["shards"][0]["copies"][0]["stored_bytes"] >> 20

        until(lambda: size() < 32, 30)
        got, said = r.publish("gate", 0, 1, 0, "5s")
        print(r.tw("status").stdout)
        return (
            not got or size() >= 48,
            (
                f"books has read all {saved}, and audit is owed one message; the log has {size()} MiB of 64; "
                f"a new message is {'saved' if got else 'refused'}"
            ),
        )


main(run)
