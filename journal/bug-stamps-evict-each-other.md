# Copies that compared their logs waited for each other for ever

**Found by** the simulator, in seed 2007600087 of b96503ba. The power failed on every node just after a copy had changed hands. All three copies were then up, and each said that it waited to hear from another.

**Cause.** A log that was filled for a move names no writer, so the copies compare the entries at which their logs end. A copy answered only once it had all of those entries in memory at the same moment. Two of them were large, and each read pushed the other out of the log's read-ahead. With the usual options that takes entries of about 8 MiB.

**Fix.** A copy remembers the last 32 stamps that it has read, until its log is cut.

**Test.** `Stamps.AreReadThoughTheirEntriesAreNeverInMemoryTogether`. With only this memory switched off, that test fails and so does the seed, so the seed does not pass merely because other changes have moved it.

**Elsewhere.** The first start after a change or an upgrade compares logs in the same way, and is mended with it.

**Cost.** None.
