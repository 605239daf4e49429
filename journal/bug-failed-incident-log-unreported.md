# `status --copies` gave a go-ahead beside a failed incident log

Closes `ops-failed-incident-log-unreported`. Found by a model testing the operator's tools from outside.

**How it showed.** One sync of an incident log failed on one of two copies. `status` was healthy and `--copies` exited with 0. The other disk was replaced, and 10,000 of 15,000 timeout records were gone.

**Cause.** The keeper gave up its store with only a warning, and a keeper with no store does not count as borrowing.

**Fix.** The copy's status has the failure until its node restarts. It is a trouble of the kind `damaged_log`, and the shard's copies are not current. After the restart the copy borrows what it missed.

| Option | Verdict |
|---|---|
| Halt the copy, as for a failed sync of its log | An only or pinned copy would stop its devices for the sake of diagnostics. `AFailingIncidentLogDoesNotStopTheShardOrItsTrimming` forbids it. |
| Report it as the log's `damage` | That forbids restarting the other nodes, so two such copies would each wait for the other's cure. |
| Start afresh, as for damage | It would set sound records aside, on a disk that may fail again. |

**Tests.** `KeptIncidents.AFailedIncidentLogIsInTheStatusUntilARestart`, and a case of `VerdictTest.EachOfTheseIsTrouble*`.

**Cost.** One field within the unreleased protocol 3.

**Left.** Such a copy lends nothing until its restart.

## A hole before the first record

`incidents` took whatever came before its first record for expired. With an only copy's incident log removed, it listed fewer timeouts and said nothing. It also missed a later hole that ended right before a record, as in a storm.
A model testing the operator's tools found that too, as `incidents-hides-hole-in-storm`. Its script showed it in 3 of 4 runs before the fix, and in 0 of 3 after.

**Fix.** Each copy's last page says which entries it never saw. If no copy at hand saw the one before, that is a hole. At the beginning it is reported until it would have expired.

**Cost.** Nothing stores the age of a record that is gone. So disks that were all replaced after the last record had expired get the remark too. **Tests.** `Splicing.WhatNoCopySawBefore...` and `Splicing.AStretchThatEnds...` fail without the fix.

## A hole that was none

A model testing the fixes from outside found `replaced-disk-doubts-whole-records`, a regression of the fix above. After a `change` and a replaced disk, `incidents` said that records were lacking, though none was. With every disk replaced, it exited with 2 after the next change.

**Cause.** The new log began with a noteworthy entry, so the copy missed all before it. A loan took only excerpts of missing entries, and the calm ones after the last of those stayed missing for good. That was harmless until it was reported.

**Fix.** An excerpt is lent and taken if any entry that it covers is missing. The lender's excerpt of that first entry then clears the stretch.
We did not count the first entry as missing instead: a lender that had itself been replaced would offer its own excerpt first, which covers nothing before it.

**Cost.** A second excerpt of one entry. A stretch stays in doubt if no copy still has the excerpt that covers it. **Test.** `IncidentLoans.IncludeTheExcerpt...` covers the lender; the finder's script covered both sides.
