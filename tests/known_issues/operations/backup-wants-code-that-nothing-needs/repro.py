"""A durable subscriber has a bill to fetch from before new code was applied. The three hosts are renewed one
by one. No backup can be made. --disks replaces their disks instead. --control applies no new code.
"""
import os
import time

from rig import CONTROL, main
from hosts import PARK, price, renew, up


def scenario():
    c = up()
    c.publish(PARK)
    c.publish([1] * 3, "gate")
    time.sleep(float(os.environ.get("EARLY", 12)))
    if not CONTROL:
        price(9)
        c.tw("apply", "fed.toml", "--trial", "300ms")
    renew(c)
    codes = []
    for _ in range(4):
        time.sleep(10)
        done = c.tw("backup", "daily", "--timeout", "3s", ok=None)
        codes.append(done.returncode)
        if not done.returncode:
            break
    return (
        codes[-1] != 0,
        (
            f"status exits {c.tw('status', ok=None).returncode}; backups 13 s apart exit {codes}:"
            f" {done.stderr.splitlines()[-1]}"
        ),
    )


main(scenario)
