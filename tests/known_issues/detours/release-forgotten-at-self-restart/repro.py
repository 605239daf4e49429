"""Two federates in two shards of one node have crashed. One is mended, and both are released.
--control: only the mended one is released."""
# Needs root.
import os
import time

from rig import Rig, main, until

FEDERATION = """
ingress.gate = { pin = 0 }
ingress.door = {}
federate.ledger = { type = "Ledger", pin = 0 }
federate.other = { type = "Ledger", pin = 0, maxwait = "20ms" }
connect = [{ from = "gate", to = "ledger.in" }, { from = "door", to = "other.in" }]
"""


def run(control):
    with Rig(FEDERATION) as rig:
        rig.boot()

        def held():
            shards = rig.status().get("shards", [])
            return {each["federate"]: s["id"] for s in shards for each in s.get("quarantined", [])}

        open("unmended", "w").close()
        rig.tw("publish", "gate", input="13\n")
        assert until(lambda: "ledger" in held(), 20)
        time.sleep(2)
        rig.tw("publish", "door", input="14\n")
        assert until(lambda: len(set(held().values())) == 2, 20), held()
        time.sleep(2)
        rig.tw("publish", "gate", input="1\n" * 300_000)
        os.remove("unmended")
        said = rig.tw("release", "ledger" if control else "*")
        time.sleep(5)
        assert all(shard["leader"] for shard in rig.status()["shards"])
        crashes = sum(rig.log(node).count("ledger was stopped at") for node in range(3))
        return "ledger" in held() and crashes == 1, (
            f"the ledger crashed {crashes} time. In quarantine: {sorted(held())}. release: {said.stderr!r}")


main(run)
