"""One node, a quota of 4 MiB, and no reader that could fall behind. Twelve publishers send 4 MB each, a few
times over. --control has a quota of 128 MiB."""
import threading
import time

import tagwarden as tw
from rig import Rig, main, until


def run(control):
    with Rig(
        f"""retention.quota = "{128 if control else 4}MiB"
[ingress.gate]
[federate.adder]
type = "Adder"
[[connect]]
from = "gate.out"
to = "adder.in"
""",
        nodes=1,
    ) as r:
        r.init()
        r.start_all()
        assert until(r.healthy, 30), r.log(0)

        def copy():
            return r.status()["shards"][0]["copies"][0]

        def burst():
            try:
                with tw.Client(cluster=r.cluster, timeout=4) as client, client.publisher() as publisher:
                    gate = publisher.port("gate")
                    together.wait(10)
                    for n in range(40):
                        gate.publish({"n": n, "pad": "x" * 100_000})
            except tw.Unavailable:
                pass

        end, bursts = time.time() + 75, 0
        while time.time() < end and bursts < 12:
            together, bursts = threading.Barrier(12), bursts + 1
            threads = [threading.Thread(target=burst) for _ in range(12)]
            for t in threads:
                t.start()
            for t in threads:
                t.join()
            if until(lambda: (c := copy())["stored_bytes"] < c["quota_bytes"], 25):
                continue
            saved, said = r.publish("gate", 1, 1, 0, "5s")
            print(r.tw("status").stdout)
            if not saved:
                return (
                    True,
                    (
                        f"after burst {bursts} and 25 s of rest the log has {copy()['stored_bytes']} bytes;"
                        f" {said.splitlines()[-1]}"
                    ),
                )
        assert r.publish("gate", 1, 1)[0] == 1
        return False, f"ingress went on after each of {bursts} bursts"


main(run)
