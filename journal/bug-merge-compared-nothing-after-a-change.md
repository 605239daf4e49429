# `merge` compared no links and no copies after a change or a trim

**Found by** a model testing the operator's tools from outside: `tools-merge-skips-links-after-change`. A receiver that had lost 160 messages passed with exit 0 and "0 unchecked".

**Cause.** Digests counted only for a log that began at entry 1, and a change's seed begins at 2. A receiver without digests was skipped, not counted. The test for a whole run was content once `--from` lay past the log's start.

**Fix.** A seed's entries (term 1 in a later generation) are passed over, since all links start afresh after them, and the report starts after the seed's stop. A trimmed log with links or other copies is a violation whatever `--from` says, as the manual always had it, and its arrivals count as unchecked.

The test found more: release samples outlive a change, and their numbers then name other federates, which ended `merge` with a range error. Only those of the span are used now.

**Options not taken.** To compare trimmed logs, both ends need a common starting point, and neither knows where the other's log begins. A sum for each entry would do, at an estimated 14 MB for a minute of ten busy links. Sums by tag time need a bound on how far ahead a trimmed entry's tags can be. `verify` on all the folders does this job already.

**Tests.** `Merge.ComparesTheLinksOfAFederationThatHasBeenChanged`, `DigestsTest.ATrimmedReceiverIsUncheckedTooAndIsNotPassed`.
