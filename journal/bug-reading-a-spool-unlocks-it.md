# A program that read its spool's file lost the lock, and then moves

**Found by** a model testing the clients from outside (`clients-reading-a-spool-unlocks-it`). A program took a checksum of its own spool. `publish --spool` was then let in, and the two moves that it confirmed were overwritten by the first program.

**Cause.** SQLite's lock belongs to the process, which loses it on closing any descriptor of the file.

**Fix.** The spool also takes a lock that belongs to one opening of the file, on a byte that SQLite does not use. It maps that opening, marks the mapping as not for children, and closes the descriptor.

| Option | Why not |
|---|---|
| A lock of the same kind on a file beside it | A zip of the folder reads that too. |
| `flock`, with its descriptor kept | A child of `fork` that outlives a crash would keep the next run out. |

**Test.** `Spools.OneStaysInUseAfterItsProgramHasCopiedItsFile`.
