# One `apply --stop` brings a fix and a price (--control: only the fix). A late move then hits the old bug.

from rig import CONTROL, main
from versions import Port


def scenario():
    c = Port()
    p = 5 if CONTROL else 7
    c.apply("--stop", version=2, price=p, guards=3)
    c.await_copies()
    c.early_move(-2)
    c.move()
    c.park()
    b = c.bills()
    q = c.stuck()
    r = q and c.tw("release", "ledger", ok=None).returncode
    b2 = c.bills()
    b3 = None
    if c.stuck():
        c.apply("--apply-to-backlog", "ledger", version=2, price=p, guards=3, expect=None)
        c.tw("release", "ledger", ok=None)
        b3 = c.bills()
    return (
        len(b2) < 2,
        f"bills {b}; quarantined {q}; release exits {r}; bills {b2}; after --apply-to-backlog {b3}",
    )


main(scenario)
