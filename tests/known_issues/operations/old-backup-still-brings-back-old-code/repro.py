"""0.3.0 ships v2 by `apply --stop` and makes a backup (--control: this version does). It is restored on
the same hosts."""
import os

from rig import CONTROL, main
from editions import Port, files

OLD = os.environ.get("TAGWARDEN_OLD_PREFIX", "") + "/bin/tagwarden"


def scenario():
    c = Port(program=None if CONTROL else OLD)
    c.park()
    c.apply("--stop", version=2, price=7, guards=3)
    c.await_copies()
    files(place=".", price=7, guards=3)  # The hosts get the federation file, and keep their module.
    c.tw("backup", "b")
    c.program = None
    c.restore("b", "new/fed.toml")
    c.move()
    bills = c.bills()
    return bills != [207], f"restored with v2 and price 7, it bills {bills}, and 207 is right"


main(scenario)
