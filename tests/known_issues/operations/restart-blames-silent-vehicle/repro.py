"""A move waits for a silent vehicle (--control: the vehicle is parked). 7 s later the nodes are restarted
with the same files."""
import time

from rig import Broken, CONTROL, main
from versions import Port


def scenario():
    c = Port()
    if CONTROL:
        c.park()
    c.move()
    time.sleep(7)
    done = c.tw("restart", "--wait", "20s", ok=None, timeout=200)
    if done.returncode and "OVERDUE" not in done.stdout:
        raise Broken(done.stdout + done.stderr)
    return done.returncode != 0, f"{done.stdout}restart exits with {done.returncode}"


main(scenario)
