"""One node of three has its data on btrfs. Another file fills that disk, and is deleted again. Needs root and
loop devices. --control does the same on ext4. empty-btrfs.img.xz is `truncate -s 320M X; mkfs.btrfs X`."""

# Needs root.
import shutil
import time

from rig import HERE, Rig, main, sh, until


def run(control):
    with Rig(
        """\
[federate.source]
type = "Source"
params.bytes = 2000
[federate.adder]
type = "Adder"
[[connect]]
from = "source.out"
to = "adder.in"
"""
    ) as r:
        btrfs = (
            ["mkfs.btrfs", "-q"]
            if shutil.which("mkfs.btrfs")
            else ["sh", "-c", f'xz -dc "{HERE}/empty-btrfs.img.xz" > "$0"']
        )
        r.mount(0, 320, mkfs=None if control else btrfs)
        r.init()
        r.start_all()
        assert until(r.healthy, 30), r.log(0)
        time.sleep(3)
        for k in range(75):
            filling = sh(
                "dd",
                "if=/dev/zero",
                f"of={r.disk(0)}/other{k}",
                "bs=64k" if k % 15 == 0 else "bs=4k",
                "conv=fsync",
            )
            time.sleep(0.5)
            if "halted" in r.log(0):
                break
            if (
                k % 15 == 14 and k < 74
            ):  # It takes a save of the state file while the disk is full, so try again.
                sh("sh", "-c", f"rm {r.disk(0)}/other*; sync -f {r.disk(0)}")
                time.sleep(2)
        assert "No space" in filling.stderr, "the disk never filled"
        sh("sh", "-c", f"rm {r.disk(0)}/other*; sync -f {r.disk(0)}")
        if until(r.healthy, 30):
            return False, "healthy again once there was room"
        print(r.tw("status").stdout)
        return True, f"30 s after {shutil.disk_usage(r.disk(0)).free >> 20} MiB were freed: " + [
            each for each in r.log(0).splitlines() if "error" in each or "warn" in each
        ][-1].replace(r.dir, "")


main(run)
