# A release billed a whole backlog with much later code

**Found by** a model testing the operator's tools from outside, as `release-after-rollback-reprices-backlog`.

A ledger that was behind threw in the tags of code that had been withdrawn. After its release, every later move got the latest code, although the code of their time had never failed.

**Cause.** `mend_spans` treated any later code as a fix, at every release.

**Fix.** It does so only if code that is not withdrawn has thrown or crashed. Code that came during the quarantine is still a fix. `AppliedCode.ThatFailsAfterItsWithdrawalLeavesOtherTagsTheirCode` shows it.

**Cost.** A fix for a hang that was applied before the quarantine now needs `--apply-to-backlog`, since a busy host causes the same failure.
