# While billing is behind, version 2 comes with price 9, and then version 3 alone. Version 1 needs a resource
# that the later ones do not, and throws while it is away. It is back just after the release (--control: just
# before). No bill may mix later code with the price from before it.
import os
import time

import versions
from rig import CONTROL, main, until, write


def scenario():
    versions.BOOKS = "import os\n" + versions.BOOKS.replace(
        "assert move >= -{version}", f"assert {{version}} > 1 or not os.path.exists('{os.getcwd()}/trouble')"
    )
    c = versions.Port()
    c.move()
    for version in 2, 3:
        c.apply("--trial=0s", version=version, price=9)
        time.sleep(2)
        c.move()
    write("trouble", "")
    c.park()
    until("the quarantine", c.stuck)
    if not CONTROL:
        c.tw("release", "ledger", ok=(0, 2))
    os.remove("trouble")
    if c.stuck():
        c.tw("release", "ledger")
    first = until("a bill", c.bills)[0]
    return first != 105, f"a move from the time of version 1 and price 5 is billed {first}, and 105 is right"


main(scenario)
