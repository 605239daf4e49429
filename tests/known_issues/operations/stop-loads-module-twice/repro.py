"""A top level cannot run twice, and `apply --stop` adds a subscriber (--control: hosts get the file too)."""
import time

from port import SOURCE, park, release, up
from rig import CONTROL, main, spawn, write

MODULE = "import multiprocessing\nmultiprocessing.set_start_method('spawn')\n" + SOURCE


def scenario():
    cluster = up(MODULE)
    park(cluster)
    file = release(MODULE, extra='[subscriber.audit]\nfrom = "ledger.charge"\n')
    if CONTROL:
        write("fed.toml", open(file).read())
    apply = spawn(["apply", file, "--stop", "--cluster", "cluster.toml"], "apply.log")
    end = time.time() + 20
    while apply.poll() is None and time.time() < end:
        time.sleep(0.2)
    ended = [name for name, node in cluster.nodes.items() if node.poll() is not None]
    return bool(ended), f"apply exits with {apply.poll()}, and these nodes have ended: {ended}"


main(scenario)
