# A node is paused for 2 s, and its guards, with a maxwait of 30 ms, start their tags that much later.
# --control: no pause.
import signal
import time

from rig import CONTROL, main

FILE = """
module = "module.so"
[ingress.silent]
tags = "client"
[federate.lidar]
type = "Lidar"
[federate.guard]
type = "Guard"
count = 2
maxwait = "30ms"
[federate.drive]
type = "Drive"
count = 2
params.file = { cycle = ["blind.txt", "seeing.txt"] }
deadline = "40ms"
[[connect]]
from = "silent.out"
to = "guard[0].lidar"
[[connect]]
from = "lidar.scan"
to = "guard[1].lidar"
[[connect]]
from = "guard.brake"
to = "drive.brake"
"""


def test(rig):
    rig.write("federation.toml", FILE)
    rig.init(1)
    rig.start(0)
    rig.wait_for("the first decisions", lambda: len(rig.rows("blind.txt")) >= 15)
    begun = rig.now() * 1000
    time.sleep(0.3)
    if not CONTROL:
        rig.nodes[0].send_signal(signal.SIGSTOP)
    time.sleep(2)
    rig.nodes[0].send_signal(signal.SIGCONT)
    ended = rig.now() * 1000
    rig.wait_for("the decisions", lambda: rig.rows("blind.txt")[-1][0] > ended)

    def lags(name):
        return sorted(row[2] for row in rig.rows(name) if begun < row[0] < ended)

    blind, seeing = lags("blind.txt"), lags("seeing.txt")
    return (
        blind[-1] > 1000,
        f"maxwait 30 ms: the blind guard was up to {blind[-1]} ms late, and its neighbour {seeing[-1]} ms",
    )


main(test)
