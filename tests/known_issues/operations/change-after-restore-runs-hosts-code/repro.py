# After a backup, one apply brings version 2 and price 7, and the hosts get that module. The backup is
# restored with its own files, and `change` adds a guard before the folders have run (--control: after).
import shutil

from rig import CONTROL, main, until
from versions import Port, files


def scenario():
    c = Port()
    c.park()
    c.tw("backup", "backup")
    c.apply("--trial=0s", version=2, price=7)
    files(version=2, price=7, place=".")
    c.kill()
    shutil.rmtree("data")
    c.tw("restore", "backup", files(place="monday"), "--data", "data")
    if CONTROL:
        c.start()
        c.stop()
    c.tw("change", files(guards=3, place="monday"), "--data", "data")
    files(version=2, guards=3, place=".")
    c.start()
    c.move()
    [bill] = until("the bill", c.bills)
    return bill != 105, f"restore and change were given version 1 and price 5, and a move is billed {bill}"


main(scenario)
