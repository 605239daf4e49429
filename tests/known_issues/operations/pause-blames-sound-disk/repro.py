import os
import random
import shutil
import signal
import time

from rig import CONTROL, Cluster, HERE, main, spawn, tw, write

FILE = """module = "quay.py"
[federate.lidar]
type = "Lidar"
count = %d
"""


def scenario():
    shutil.copy(os.path.join(HERE, "quay.py"), ".")
    write("fed.toml", FILE % 6)
    write("next.toml", FILE % 7)
    cluster = Cluster()
    cluster.init()
    cluster.start()
    asked = "apply", "next.toml", "--stop", "--dry-run", "--timeout", "40s", "--cluster", "cluster.toml"
    began = time.time()
    tw(*asked)
    takes = time.time() - began
    for attempt in range(1, 19):
        apply = spawn(asked, f"apply{attempt}.log")
        time.sleep(random.uniform(0, takes))
        if not CONTROL:
            node = random.choice(list(cluster.nodes.values()))
            node.send_signal(signal.SIGSTOP)
            time.sleep(4)
            node.send_signal(signal.SIGCONT)
        code, said = apply.wait(), open(f"apply{attempt}.log").read()
        if "no other disk knows" in said:
            return True, f"try {attempt} exits with {code}: {said.splitlines()[-1].strip()}"
        cluster.await_copies()
    return False, "no sound disk was blamed in 18 tries"


main(scenario)
