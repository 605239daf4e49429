"""`apply --stop` edits a type while a sound vehicle promises progress every 5 s (--control: every 0.1 s)."""
import json
import subprocess
import threading
import time

from port import SOURCE, release, up
from rig import CONTROL, TW, Broken, children, main

PERIOD = 0.1 if CONTROL else 5


def promise(offset):
    vehicle = subprocess.Popen([TW, "publish", "--cluster", "cluster.toml"], stdin=subprocess.PIPE, text=True)
    children.append(vehicle)
    while True:
        time.sleep(PERIOD)
        progress = {"time_ns": time.time_ns() + offset, "microstep": 0}
        print(json.dumps({"port": "vehicle", "progress": progress}), file=vehicle.stdin, flush=True)


def scenario():
    cluster = up(SOURCE)
    threading.Thread(target=promise, args=[cluster.now() - time.time_ns()], daemon=True).start()
    time.sleep(PERIOD + 0.3)
    edited = SOURCE.replace("price: int = 0", "price: int = 0\n        fee: int = 0")
    done = cluster.tw("apply", release(edited, 7), "--stop", ok=None)
    if done.returncode != 0 and "may still send" not in done.stdout:
        raise Broken(done.stdout + done.stderr)
    return done.returncode != 0, f"apply exited with {done.returncode}"


main(scenario)
