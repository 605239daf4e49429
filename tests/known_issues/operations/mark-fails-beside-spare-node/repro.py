import os
import shutil
import time

from rig import CONTROL, Cluster, HERE, main, write

FILE = """module = "quay.py"
[federate.lidar]
type = "Lidar"
[black_box]
federates = "lidar"
size = "100MiB"
"""


def scenario():
    shutil.copy(os.path.join(HERE, "quay.py"), ".")
    write("fed.toml", FILE)
    cluster = Cluster("abc" if CONTROL else "abcd")
    cluster.init()
    cluster.start()
    time.sleep(12)
    cluster.tw("status")  # It is healthy.
    done = cluster.tw("mark", "near miss", ok=None)
    return (
        done.returncode != 0,
        f"mark exits with {done.returncode}: {done.stderr.strip()} {done.stdout.split(',')[0]}",
    )


main(scenario)
