"""200 federates read one port and wait for a silent client. The quota is 16 MiB, the disk 300 MiB, and 4 MB
are published. --control has one such federate. Needs root and a loop device."""
import shutil
import time

from rig import Rig, main, until


def run(control):
    with Rig(
        f"""retention.quota = "16MiB"
[ingress.gate]
[ingress.meter]
tags = "client"
[federate.adder]
type = "Adder"
count = {1 if control else 200}
[[connect]]
from = "gate.out"
to = "adder.in"
[[connect]]
from = "meter.out"
to = "adder.in"
""",
        nodes=1,
    ) as r:
        r.mount(0, 300)
        r.init()
        r.start_all()
        assert until(r.healthy, 30), r.log(0)

        def memory():
            return (
                int(
                    [each for each in open(f"/proc/{r.procs[0].pid}/status") if "RssAnon" in each][0].split()[
                        1
                    ]
                )
                >> 10
            )

        def free():
            return shutil.disk_usage(r.disk(0)).free >> 20

        memory_before, free_before, saved = memory(), free(), 0
        for _ in range(20):
            got, said = r.publish("gate", saved + 1, 200, 1000, "4s")
            saved += got
            if got < 200:
                break
            time.sleep(0.25)
        time.sleep(2)
        log = r.status()["shards"][0]["copies"][0]["stored_bytes"] / 2**20
        used, grown = free_before - free(), memory() - memory_before
        print(r.tw("status").stdout, r.log(0))
        return (
            used > 4 * 16 or grown > 100,
            (
                f"{saved} messages of 1 kB saved; log {log:.1f} MiB, quota 16 MiB; the node took {used} MiB"
                f" of disk ({free()} left) and {grown} MiB more memory"
            ),
        )


main(run)
