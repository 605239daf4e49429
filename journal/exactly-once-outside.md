# The ledger in SQLite

Two things could make a repeat harmless: storing the subscription's cursor with each statement, or storing its id. A cursor counts log entries, so it holds only for one plan, and a plain cursor
expires with the replay window. An id is the port and the tag, which a change of placement leaves alone. The example stores ids, and a durable subscriber keeps what is not yet stored.

Ids repeat between federations: every port has a statement at 1 s. A database reused for a new one would pass its first statements over as repeats, so it stores the origin too.

With one statement a second, a random kill would hardly ever fall between the commit and the acknowledgement. The test forces that: it holds the database's write lock until the copier has a statement in hand,
kills the nodes, and lets go. It then waits to see the repeat arrive.
