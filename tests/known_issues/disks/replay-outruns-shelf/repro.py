"""20 federates wait for a silent client, with 40 MB of messages each. The node is then killed and started
again. --control leaves it running. It needs 1 GB of disk."""
import time

from rig import Rig, main, until


def run(control):
    with Rig(
        """[ingress.gate]
[ingress.meter]
tags = "client"
[federate.adder]
type = "Adder"
count = 20
[[connect]]
from = "gate.out"
to = "adder.in"
[[connect]]
from = "meter.out"
to = "adder.in"
""",
        nodes=1,
    ) as r:
        r.init()
        r.start_all()
        assert until(r.healthy, 30), r.log(0)

        def peak():
            return (
                int(
                    [each for each in open(f"/proc/{r.procs[0].pid}/status") if "VmHWM" in each][0].split()[1]
                )
                >> 10
            )

        for k in range(80):
            assert r.publish("gate", 1 + 100 * k, 100, 5000)[0] == 100
            time.sleep(0.1)
        before = peak()
        if not control:
            r.kill(0)
            r.start(0)
        assert r.publish("gate", 8001, 1, 0, "60s")[0] == 1
        time.sleep(3)
        return (
            peak() > before + 200,
            (
                f"800 MB of inputs wait; the node's memory peaked at {before} MiB while they came, and"
                f" {peak()} MiB by the end"
            ),
        )


main(run)
