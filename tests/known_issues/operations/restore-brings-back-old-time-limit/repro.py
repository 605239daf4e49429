"""apply --stop raises a time_limit. Then a backup and a restore with that file (--control: a plain
restart). A move takes 3 s."""
import time

from rig import CONTROL, main
from editions import Port

LIMIT = ', time_limit = "1min"'


def scenario():
    c = Port(ledger=', time_limit = "1s"')
    c.park()
    c.apply("--stop", ledger=LIMIT)
    c.await_copies()
    if CONTROL:
        c.stop()
        c.start()
    else:
        c.tw("backup", "b")
        c.restore("b", "new/fed.toml")
    c.move(3)
    time.sleep(6)
    bills = c.bills()
    return bills != [105], f"a step of 3 s under a time_limit of 1min: bills {bills}, {c.stuck()} quarantined"


main(scenario)
