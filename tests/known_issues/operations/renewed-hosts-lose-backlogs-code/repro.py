"""Three moves wait for a silent vehicle when a new tariff's code is applied. The three hosts are then renewed
one by one. --disks replaces their disks instead. --control renews nothing.
"""
import os
import time

from rig import CONTROL, main
from hosts import PARK, price, renew, up


def scenario():
    c = up()
    c.publish([1] * 3, "gate")
    price(9)
    c.tw("apply", "fed.toml", "--trial", "300ms")
    time.sleep(1.5)
    c.publish([1] * 2, "gate")
    renewed = not CONTROL and renew(c)
    c.publish(PARK)
    got = [m["value"] for m in c.tail("--durable", "bills", seconds=12)]
    trouble = [line for line in c.tw("status", ok=None).stdout.splitlines() if "CODE" in line]
    kept = {n: os.listdir(f"data/{n}/code") for n in c.nodes}
    return (
        got != [5, 5, 5, 9, 9],
        (
            f"renewed with `status --copies` at 0 each time: {renewed}; bills {got}; kept code {kept};"
            f" {trouble[:1]}"
        ),
    )


main(scenario)
