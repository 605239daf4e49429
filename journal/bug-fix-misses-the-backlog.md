# A fix reached a backlog only if it was applied during the quarantine

**Found by** a model that read its own [earlier fix](bug-code-and-params-cover-other-tags.md), which had caused it.

A ledger was behind an `apply` of code and params, and its first code threw. If the fix had been applied before the ledger got that far, or came with a restart, each release ran the failing code again.

| Case | Rule now | Test in `deployments` |
|---|---|---|
| The fix came before the quarantine | If a release would run the failed tag with the code that failed, the first later code that came without params takes the tags up to its own. | `a_fix_from_before_the_quarantine_...` |
| It came with a start | It gets the whole backlog at the release. | `a_fix_that_a_start_brings_...` |

Each tag keeps its params. So the fix must understand the earlier ones, and nothing can check that. The release is taken as the operator's word for it, since code that has thrown would only throw again. A failure for lack of time or memory may pass by itself, so there the earlier code is tried again. Only the quarantine's reason tells those apart.

A release has since learnt to [try the earlier code again](bug-release-takes-later-code-for-a-fix.md) before it believes that.

The first attempt took the mark of a withdrawn fix for code that came alone. `AppliedCode.ThatIsWithdrawnDuringAQuarantineIsNoFix` caught that.
