# `verify --stopped` passed folders whose shards end at different stops

Found by a model that tested the operator's tools. Closes `tools-verify-passes-unequal-stops`.

**How it showed.** One node's backup from an earlier stop was put back. `verify --stopped` exited with 0, and called 162 lost messages pending.

**Cause.** Each shard was held only to its own last stop.

**Fix.** The stops must be the same. **Test.** `Verify.CatchesShardsThatEndAtDifferentStops`. It costs nothing.
