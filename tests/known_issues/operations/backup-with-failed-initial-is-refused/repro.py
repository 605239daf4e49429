"""One account's row has a value for which its `initial` raises, so it is in quarantine and the rest run on.
Backup, and restore. --control has a sound row.
"""
import shutil

from rig import CONTROL, Cluster, HERE, main, tw, write

FILE = """module = "init.py"
[ingress.gate]
[federate.account]
type = "Account"
rows = [{number = "C1", instalments = 12}, {number = "C2", instalments = %d}]
key = "number"
params.instalments = {column = "instalments"}
[[connect]]
from = "gate.out"
to = "account.moves"
"""


def scenario():
    shutil.copy(HERE + "/init.py", ".")
    write("fed.toml", FILE % (6 if CONTROL else 0))
    c = Cluster()
    c.init()
    c.start()
    c.publish([1], "gate")
    c.tw("backup", "daily")
    done = tw("restore", "daily", "fed.toml", "--dry-run", "--apply-to-backlog", "account[C2]", ok=None)
    return (
        done.returncode != 0,
        (
            f"backup exited 0; restore with the same files exits {done.returncode}:"
            f" {' '.join(done.stdout.split())[:100]}"
        ),
    )


main(scenario)
