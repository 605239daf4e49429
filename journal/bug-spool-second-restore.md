# After a second restore, a spool billed twice or refused itself

**Found by** models testing the spool and backups from outside (`spool-second-restore-bills-twice`, `backup-second-restore-strands-spool`).

**Cause.** The first restored federation's counts overwrote the record of what each session had sent. The second had more of those sessions than the file still knew.

**Fix.** [The record only grows](spool-ranges.md), and the spool asks afresh how far a federation has got. That takes spool format 2.

**Tests.** `Spool.AfterEachFlushTheFederationHasJustWhatWasAsked` restores earlier states in any order.

**Elsewhere.** Folders that are put back twice: `Spools.EachShiftIsToldOnceWhicheverFoldersArePutBack`. As predicted, a rollback went unreported once all was pruned: `Spool.ParksAgainAndSaysWhatIsLackingThoughAllIsPruned`. Both are fixed.
