# A ledger with a long maxwait has a backlog when new code is applied. Every node then loses the earlier code
# (--control: none does). If `backup` exits with 0, `restore` must take its file.
import glob
import shutil

import versions
from rig import CONTROL, main, tw


def scenario():
    versions.FILE = versions.FILE.replace("complete = true, params", 'maxwait = "1h", params')
    c = versions.Port()
    c.move()
    earlier = glob.glob("data/*/code/*")
    c.apply("--trial=0s", version=2)
    for kept in [] if CONTROL else earlier:
        shutil.rmtree(kept)
    c.await_copies()
    if c.tw("backup", "backup", ok=(0, 2)).returncode:
        return False, "backup does not call its file whole"
    done = tw("restore", "backup", "new/fed.toml", "--dry-run", ok=(0, 2))
    is_refused = "which this backup lacks" in done.stdout + done.stderr
    return is_refused, f"backup exited with 0, and restore with {done.returncode}"


main(scenario)
