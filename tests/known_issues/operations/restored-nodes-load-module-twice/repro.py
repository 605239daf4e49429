"""A module's top level can run only once in a process. The hosts have a later version of it at a restore
(--control: the backup's)."""
import os
import shutil
import time

from port import FILE, SOURCE, bills, park, up
from rig import CONTROL, main, write

ONCE = "import multiprocessing\n" + SOURCE + 'multiprocessing.set_start_method("spawn")\n'


def scenario():
    cluster = up(ONCE)
    park(cluster)
    cluster.tw("backup", "backup")
    cluster.kill()
    shutil.rmtree("data")
    os.mkdir("desk")
    write("desk/ledger.py", ONCE)
    write("desk/fed.toml", FILE % 5)
    if not CONTROL:
        write("ledger.py", ONCE + "# A later release, which bills alike.\n")
    cluster.tw("restore", "backup", "desk/fed.toml", "--data", "data")
    cluster.start(wait=False)
    time.sleep(6)
    ended = [name for name, node in cluster.nodes.items() if node.poll() is not None]
    if ended:
        return True, f"the restored nodes {ended} have ended: " + open("a.log").read().splitlines()[-1]
    cluster.await_copies()
    cluster.publish([{"port": "gate", "value": 1}])
    charges = bills(cluster)
    return charges != [5], f"the restored federation bills {charges}"


main(scenario)
