# Version 2 comes with price 9, and then version 3 alone (--control: it does not), while billing is behind.
# Version 1 then throws once, for a passing cause. No bill may mix later code with the price from before it.
import os
import time

import versions
from rig import CONTROL, main, until, write


def scenario():
    versions.BOOKS = "import os\n" + versions.BOOKS.replace(
        "assert move >= -{version}", f"assert not os.path.exists('{os.getcwd()}/trouble')"
    )
    c = versions.Port()
    c.move()
    for version in (2,) if CONTROL else (2, 3):
        c.apply("--trial=0s", version=version, price=9)
        time.sleep(2)
        c.move()
    write("trouble", "")
    c.park()
    until("the quarantine", c.stuck)
    os.remove("trouble")
    c.tw("release", "ledger")
    bills = c.bills()
    return bills[:1] != [105], f"bills {bills}; the first must be 105"


main(scenario)
