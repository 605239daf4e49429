# The run report counted work as missing that was never owed

**Found by** models testing from outside: `tools-merge-counts-pause-as-missing` (256 of 517 ticks missing in a sound history) and `guards-report-invents-missing-decisions` (30,000 of 330,000).

**Causes.** Ticks were listed over the whole span, with no regard for the pause after a stop. And a member's every step was owed, though a client that times its outputs sees only the steps that write. Besides, an earlier run's completed stop was taken for the last run's if that had no `--measure`.

**Fix.** A tally keeps the shard's pauses, and the tags of each member's messages. No tick is owed in a pause. A member that clients time owes nothing for a step that wrote nothing, unless a message for it was lost or tardy. A stop with a pause after it is not the end.

**Cost.** A summary has more fields, so earlier ones are refused as before. A member that writes at irregular tags takes 24 bytes for every two of them until the report sums them up.

**Left.** If a client times only one of a member's outputs, a step that writes only another is still missing. Rates include the pauses.

**Tests.** `Report.OwesNoTickBetweenAStopAndTheNextStart`, `Report.OwesAClientNothingForAStepThatWroteNothing`, `Merge.DoesNotTakeAnEarlierRunsStopForThatOfTheLast`.
