# `merge` called messages lost after a busy stop, and passed a deleted copy

**Found by** a model testing the operator's tools from outside: `merge-false-loss-after-busy-stop`, and a lead with no script.

**Cause.** After a completed stop, `merge` wanted both ends of each link to be equal. But an ingress shard saves messages past the stop until it exits, and those need not have arrived.
And `sum-up` read a missing log as an empty one, which `merge` then left out.

**Fix.** Each end of a link has two sums, divided at the last stop in its own log. Those through the stop must be equal, and the rest may be on their way. If the two logs end at different stops, the totals are compared, which is how a receiver from a backup is found.
A summary also says which logs are missing, and `merge` judges that by `verify`'s own rule, `take_stock`.

| Option | Verdict |
|---|---|
| Take the stop from the node's readings | A node that missed the exit has none, and its copy may still be the best. |
| Learn it in the same pass | A client may tag a message far ahead, so that it is logged long before the stop. |

**Cost.** `sum-up` reads its logs twice, the first time only for the stop. A summary has new fields, so it must come from the same build as `merge`.

**Tests.** Both `MergeOfCopies.*` fail without the fix. `DigestsTest.AMessagePastTheStop...` shows that a loss before the stop, or a changed message after it, is still found.

## A span past the end

Closes `ops-merge-owes-past-the-end`, found by a model testing the operator's tools from outside. `--from` after the run's end, or after `--until`, was made a span of one instant, and a tick there counted as missing.
Such a span is now refused. `Merge.RefusesASpanThatHasNoTagOfTheRun` failed without that.
