"""Under 0.4.0, `apply` brings a release and a start brings the next (--control: `apply` brings that too).
Then the nodes are upgraded. Each release bills 12."""
import os

from releases import Books, write_books
from rig import CONTROL, Broken, main


def scenario():
    write_books(12, 1)
    books = Books(program=os.environ["TAGWARDEN_OLD_PREFIX"] + "/bin/tagwarden")
    write_books(6, 2)
    books.apply("--trial=0s")
    write_books(4, 3)
    if CONTROL:
        books.apply("--trial=0s")
    books.stop()
    books.start()
    if (before := books.bill()) != 12:
        raise Broken(f"the earlier version billed {before}")
    books.await_sound_copies()
    books.upgrade()
    after = books.bill()
    return after != 12, f"a move was billed 12 before the upgrade, and {after} after it"


main(scenario)
