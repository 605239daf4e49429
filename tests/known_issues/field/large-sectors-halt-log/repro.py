# Needs root.
import os

from rig import LEDGER, Rig, items, last, main, must, sh, until


def run(control):
    with Rig(LEDGER, nodes=1) as r:
        size = 4096 if control else 16384
        must("truncate", "-s", "1G", "image")
        loop = must("losetup", "-f", "--show", "--sector-size", size, "image").strip()
        try:
            must("mkfs.xfs", "-q", "-b", f"size={size}", "-s", f"size={size}", loop)
            os.mkdir("disk0")
            must("mount", loop, "disk0")
        finally:
            sh("losetup", "-d", loop)
        r.init()
        r.start(0)
        well = until(r.healthy, 8) and r.publish(items(1, 3)) == 3
        return (
            not well,
            (
                f"with sectors of {size} bytes the node"
                f" {'works' if well else f'ended with {r.procs[0].poll()}'}: {last('n0.log')}"
            ),
        )


main(run)
