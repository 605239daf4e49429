# A passing shortage halted a copy for good

**Found by** a model that checked clients' records under faults: `passing-shortage-halts-copies-for-good`. One failed allocation halted a copy while its node ran on, so two at different times stopped the shard.

**Cause.** Any failure of a log's job or of a replay was taken to last, like a failed sync.

**Fix.** If the reason names a want of memory, descriptors or threads, the worker opens the log again after 1 s, and the copy recovers as after a crash. The wait doubles up to 30 s, also while the log cannot be opened.
To repeat only the job would need every job to be safe against an exception at any point. To restart the node would cost its other shards a takeover for as long as the shortage lasts.

**Test.** `test_a_copy_starts_again_once_a_shortage_has_passed` in `tests/syncs` failed before. The find's `--files` passes too.

**What remains.** If the allocation that fails is the one for a federate's snapshot, that federate is quarantined (`shortage-quarantines-sound-federate`). The find now ends so in five runs of six, and never in a halt. That has [since been mended](bug-shortage-quarantines-sound-federate.md).

**Cost.** The worker's thread waits for the disk as it opens the log.
