# A restarted node built on a write whose sync had failed

**Found by** a model following up leads from outside: `leads-failed-sync-confirmed-after-restart`. On a virtual disk one write was refused, the node was restarted, and ten more messages were confirmed. After a reboot none of the 21 could be read.

**Cause.** Linux marks a page clean after a failed writeback. An opening took the records past the mark from that cache, and made them durable by a sync alone, which wrote nothing.

**Fix.** An opening writes the blocks past the mark again, and then syncs. The state file had the same mistake, so its newer slot is written again too.

**Cost.** After a power cut that took the mark, up to one segment of 32 MiB is written at the start.

**Test.** `Durability.AWriteWhoseSyncFailed...`. The simulated disk now drops what a failed sync was to write, as Linux does, so the simulator's failing syncs test it too.
