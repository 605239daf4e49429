"""A quarantined ledger holds `apply --stop`, and every guard, for its timeout. With --control it is sound."""
import time

from port import SOURCE, park, release, up
from rig import CONTROL, main

TIMEOUT_S = 20


def scenario():
    source = SOURCE if CONTROL else SOURCE.replace("self.params.price", "1 // 0")
    cluster = up(source)
    park(cluster)
    cluster.publish([1], "gate")
    time.sleep(3)
    edited = release(source, extra='[subscriber.more]\nfrom = "ledger.charge"\n')
    began = time.monotonic()
    cluster.tw("apply", edited, "--stop", f"--timeout={TIMEOUT_S}s")
    took = time.monotonic() - began
    return took >= TIMEOUT_S, f"apply --stop took {took:.1f} s"


main(scenario)
