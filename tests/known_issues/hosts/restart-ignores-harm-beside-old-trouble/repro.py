"""While one device is unplugged, `restart` rolls out code that breaks every other device, and exits 0."""
import json
import os
import time

from rig import CONTROL, Broken, Cluster, build, main, say, until, write

FILE = '''module = "drives.so"
federate.guard = { type = "Guard", count = 3 }
connect = [{ from = "guard", to = "drive" }]
budget.brake = { federates = "drive", within = "900ms" }
[federate.drive]
type = "Drive"
count = 3
pin = { step = 1 }
params.device = { cycle = ["valve0", "valve1", "valve2"] }
deadline = "900ms"
command_period = "100ms"
'''


def broken_devices(cluster):
    return sorted(t["federate"] for t in cluster.status()["troubles"] if t["kind"] == "device")


def scenario():
    build("drives.cpp", "drives.so", "-DVERSION=1")
    build("drives.cpp", "next.so", "-DVERSION=2")
    write("fed.toml", FILE)
    for valve in range(3 if CONTROL else 2):
        write(f"valve{valve}", "")
    cluster = Cluster()
    cluster.init()
    cluster.start()
    time.sleep(3)
    before = [] if CONTROL else ["drive[2]"]
    until("the state before", lambda: broken_devices(cluster) == before)
    os.rename("next.so", "drives.so")
    done = cluster.tw("restart", "--allow-outage", "--wait", "8s", "--json", ok=(0, 2))
    say(cluster.tw("status", ok=None).stdout)
    new = [name for name in broken_devices(cluster) if name not in before]
    if not new:
        raise Broken("the new code broke no device")
    restarted = [each["node"] for each in json.loads(done.stdout)["restarted"]]
    return len(new) > 1 or done.returncode == 0, (
        f"faulty before: {before}; restart exited with {done.returncode} after {restarted};"
        f" newly faulty: {new}")


main(scenario)
