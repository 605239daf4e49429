"""Under 0.4.0, a node misses an `apply`, and returns only with the upgrade (--control: just before it).
The hosts still have the first files. Each release bills 12."""
import os

from releases import Books, write_books
from rig import CONTROL, Broken, main, until


def scenario():
    write_books(12, 1)
    books = Books(program=os.environ["TAGWARDEN_OLD_PREFIX"] + "/bin/tagwarden")

    def sinks_leader():
        return books.status()["shards"][-1].get("leader")

    away = sinks_leader()
    books.kill(away)
    until("another leader", lambda: sinks_leader() not in (None, away))
    write_books(6, 2)
    books.apply("--trial=0s")
    write_books(12, 1)
    if (before := books.bill()) != 12:
        raise Broken(f"the earlier version billed {before}")
    if CONTROL:
        books.start(away)
        books.await_sound_copies()
    books.upgrade()
    until("the sink's return to that node", lambda: sinks_leader() == away, 90)
    after = books.bill()
    return after != 12, f"a move was billed 12 before the upgrade, and {after} after it"


main(scenario)
