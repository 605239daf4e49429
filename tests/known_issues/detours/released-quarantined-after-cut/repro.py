"""A federate crashes on n0. It is mended and released while n0 is cut off for longer than the replay window.
--control: n0 is not cut off."""
# Needs root.
import os
import time

from rig import Rig, main, must, until

FEDERATION = """
retention.replay_window = "1s"
ingress.gate = {}
federate.ledger.type = "Ledger"
connect = [{ from = "gate", to = "ledger.in" }]
"""


def run(control):
    with Rig(FEDERATION, apart=True) as rig:
        rig.boot()

        def shard():
            return next(s for s in rig.status()["shards"] if s["id"] == number)

        def feed(seconds):
            end = time.time() + seconds
            while time.time() < end:
                rig.tw("publish", "gate", input="1\n" * 20000)
                time.sleep(0.3)

        open("unmended", "w").close()
        rig.tw("publish", "gate", input="13\n")
        held = until(lambda: [s for s in rig.status().get("shards", []) if s.get("quarantined")], 20)
        number, home = held[0]["id"], int(held[0]["copies"][0]["node"][1])
        time.sleep(4)
        assert shard()["current_copies"] == 3 and "was stopped at" in rig.log(home)
        os.remove("unmended")
        if not control:
            must("ip", "link", "set", f"v{home}", "down")
            time.sleep(2)
        said = rig.tw("release", "ledger", "--timeout", "3s")
        assert said.returncode == 0, said
        feed(20)
        assert not shard()["quarantined"]
        must("ip", "link", "set", f"v{home}", "up")
        assert until(lambda: shard()["leader"] == f"n{home}", 30)
        time.sleep(3)
        again = shard()["quarantined"]
        crashes = sum(rig.log(node).count("was stopped at") for node in range(3))
        return bool(again), f"after {crashes} crash and a release, n{home} leads. In quarantine: {again}"


main(run)
