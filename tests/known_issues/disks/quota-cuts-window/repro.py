"""A window of "forever" and 20 MB of messages, under a quota of 8 MiB. --control has a quota of 1 GiB."""
import json
import time

from rig import Rig, main, until


def run(control):
    with Rig(
        f'retention = {{ replay_window = "forever", quota = "{"1GiB" if control else "8MiB"}" }}\n'
        '[ingress.gate]\n[federate.adder]\ntype = "Adder"\n[[connect]]\nfrom = "gate.out"\nto = "adder.in"\n'
    ) as r:
        r.init()
        r.start_all()
        assert until(r.healthy, 30), r.log(0)
        for first in range(1, 2001, 200):
            assert r.publish("gate", first, 200, pad=10_000, timeout="30s")[0] == 200
            time.sleep(1)
        oldest = json.loads(r.tw("tail", "gate.out", "--from-start", "--count", "1", timeout=30).stdout)[
            "value"
        ]["n"]
        return oldest != 1, f"--from-start begins with message {oldest} of 2000"


main(run)
