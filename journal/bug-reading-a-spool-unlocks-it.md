# A program that read its spool's file lost the lock, and then moves

**Found by** a model testing the clients from outside (`clients-reading-a-spool-unlocks-it`). A program took a checksum of its own spool. `publish --spool` was then let in, and the two moves that it confirmed were overwritten by the first program.

**Cause.** SQLite's lock belongs to the process, which loses it on closing any descriptor of the file.

**Fix.** The spool also takes a lock that belongs to one opening of the file, on a byte that SQLite does not use. A child of `fork` closes that descriptor, or one that outlived a crash would keep the next run out.

| Option | Why not |
|---|---|
| A lock like SQLite's on a file beside it | A zip of the folder reads that too. |
| Keep the opening alive by a mapping that children do not get | It was the first fix. On overlayfs a mapping keeps only the file underneath, so the lock ended at once (`tedge-spool-lock-is-void-on-overlayfs`, by a model testing the fix). |

**Test.** `Spools.OneStaysInUseAfterItsProgramHasCopiedItsFile`.
