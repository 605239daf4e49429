"""The ledger has waited 8 s for a silent vehicle. Code that differs by a comment is applied. --control
parks the vehicle."""
import time

from rig import CONTROL, main
from port import SOURCE, park, release, up


def scenario():
    cluster = up()
    if CONTROL:
        park(cluster)
    cluster.publish([1] * 3, "gate")
    time.sleep(8)
    done = cluster.tw("apply", release(SOURCE + "# A comment.\n"), "--trial", "4s", ok=(0, 2))
    return "did harm" in done.stdout and "waiting for vehicle" in done.stdout, done.stdout.splitlines()[-1]


main(scenario)
