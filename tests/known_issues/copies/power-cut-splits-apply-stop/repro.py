"""The combining node loses power during `apply --stop`, while it syncs the name of its verdict.

Its disk is a real ext4 on a loop device, whose directory syncs take 100 ms (slow.c). The power cut is ext4's
shutdown with no flush of the journal, and SIGKILL. --control: only SIGKILL, at the same moment.
"""
import os
import time

from rig import CONTROL, HERE, Rig, main, must, need, say, sh, until
import fcntl
import glob
import struct

FILE = """ingress.gate.progress_every = "%dms"
federate.ledger = { type = "Ledger", complete = true }
connect = [{ from = "gate.out", to = "ledger.in" }]
"""
SHUTDOWN, NO_FLUSH = 0x8004587D, struct.pack("I", 2)


def run():
    with Rig(FILE % 1) as r:
        image, slow = r.dir + "/image", r.dir + "/slow.so"
        must("gcc", "-shared", "-fPIC", HERE + "/slow.c", "-o", slow)
        must("truncate", "-s", "1G", image), must("mkfs.ext4", "-q", image)
        must("mount", "-o", "loop", image, r.disk(0)), r.mounts.append(r.disk(0))
        r.env = lambda i: {"LD_PRELOAD": slow} if i == 0 else {}
        r.begin()
        disk = os.open(r.disk(0), os.O_RDONLY)
        assert os.fstat(disk).st_dev != os.stat(r.dir).st_dev
        open(r.dir + "/next.toml", "w").write('module = "m.so"\n' + FILE % 2)
        apply = r.spawn("apply", r.dir + "/next.toml", "--stop", "--timeout", "10s", out="apply")
        need(
            lambda: [
                f for f in glob.glob(r.folder(0) + "/offered/*verdict*") if "." not in os.path.basename(f)
            ],
            60,
            "the verdict",
            0.001,
        )
        time.sleep(0.05)
        if not CONTROL:
            fcntl.ioctl(disk, SHUTDOWN, NO_FLUSH)
        r.kill(0), os.close(disk)
        need(lambda: sh("umount", r.disk(0)).returncode == 0, 10, "the unmount")
        must("mount", "-o", "loop", image, r.disk(0)), r.start(0)
        whole = until(r.whole, 45)
        say(
            r.text(),
            "apply:",
            apply.poll(),
            open(r.dir + "/apply").read(),
            open(r.dir + "/apply.err").read()[-600:],
            r.log(0)[-900:],
        )
        changed = [i for i in r.members if glob.glob(r.folder(i) + "/generation-[0-9]*")]
        saved = (
            '"saved":true' in r.tw("publish", "gate", "--timeout", "5s", input='{"who": 1, "n": 1}\n').stdout
        )
        return (
            len(changed) not in (0, 3),
            (
                f"nodes that made the change: {changed} of [0, 1, 2]; running:"
                f" {[i for i in r.members if r.alive(i)]}; healthy within 45 s: {bool(whole)}; a message can"
                f" be saved: {saved}"
            ),
        )


main(run)
