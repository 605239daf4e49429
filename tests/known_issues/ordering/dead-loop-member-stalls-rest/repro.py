# A dispatcher has two workers beside it, and one on a vehicle. Only the vehicle's input has an absent_after.
# The vehicle's node dies. The dispatcher must time it out, and go on with the other two.
# --control: the same death, but no reaction to `done` may write `jobs`, so the planner sees no loop.
import time

from rig import CONTROL, main

FILE = f"""
module = "module.so"
[federate.dispatcher]
type = "{"TicksOnly" if CONTROL else "Dispatcher"}"
pin = 0
copies = 1
[federate.local]
type = "Worker"
count = 2
pin = 0
copies = 1
[federate.vehicle]
type = "Worker"
pin = 1
copies = 1
[federate.book]
type = "Book"
pin = 0
copies = 1
[[connect]]
from = "dispatcher.jobs"
to = "local.job"
[[connect]]
from = "dispatcher.jobs"
to = "vehicle.job"
[[connect]]
from = "local.done"
to = "dispatcher.done"
after = "50ms"
[[connect]]
from = "vehicle.done"
to = "dispatcher.done"
after = "50ms"
absent_after = "30ms"
[[connect]]
from = "dispatcher.total"
to = "book.in"
"""


def test(rig):
    rig.write("federation.toml", FILE)
    rig.init(2)
    for node in range(2):
        rig.start(node)
    rig.wait_for("the first ticks", lambda: len(rig.rows()) >= 30)
    rig.end(1)
    seen = rig.rows()[-1][0]
    time.sleep(15)
    last = rig.rows()[-1][0]
    if last > seen + 5000:
        return False, f"the dispatcher went on from {seen} ms to {last} ms"
    why = " ".join(rig.run("why", "dispatcher", "--cluster", "cluster.toml").stdout.split())
    return (
        True,
        f"the vehicle died at {seen} ms, and 15 s later the dispatcher stands at {last} ms: {why[:420]}",
    )


main(test)
