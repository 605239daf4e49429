# The bridge aborted when its log's disk was full

**Found by** a model testing the processes from outside (`bridge-aborts-when-log-fails`).

**Cause.** Its remarks went through `fmt::print`, which throws. On the client's own thread nothing caught that. `tail` and `publish` remark in the same way.

**Fix.** A remark that cannot be written is left out.

**Test.** `BridgeFaults.ALogThatCannotBeWrittenStopsNothing`, which failed before.
