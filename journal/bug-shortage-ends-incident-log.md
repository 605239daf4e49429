# A short lack of descriptors ended the incident log until a restart

**Found by** a model checking a record of clients' requests from outside. Closes `record-descriptor-shortage-loses-incidents`.

**How it showed.** Three nodes were out of descriptors for 3 s, and their copies recovered. Five messages that were tardy ten seconds later were on no record.

**Cause.** The keeper gave its store up for any failure but damage, and let the shard's log be trimmed.

**Fix.** After a failure for want of memory, descriptors or threads, it opens the store again each second. Meanwhile it keeps the shard's log whole, so the records of that time are kept too.
A store that could not be made afresh was also left with no log at all, which a copy that started again would have used. It now has a failed one.

**Test.** `IncidentKeeper.LosesNoRecordToAShortage`.

**Cost.** The log grows during the shortage, until its quota or the last 128 MiB of the disk. The worker's thread waits for the disk as the store opens.
