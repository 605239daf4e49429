# After `apply` said `unavailable`, a backlog ran its code

**Found by** a model testing from outside, with a record of what clients sent and got, as `unavailable-apply-bills-by-its-code`.

The host of a `complete` ledger was down, and an `apply` of code ended as `unavailable`, which means that nothing has changed. A meter that had been waiting then charged 60 moves by that code.

**Cause.** `apply` ran the whole first stage before it asked whether billing was within reach. The tags of that stage kept the tried code after the trial had ended, however late they ran.

**Fix.** It has three parts:

- `apply` looks for the shards of the common tag before it tries anything.
- If one is lost during the first stage, the result is `went back`, since some members have run the code.
- Code that does not get beyond its first stage loses its tags. That also covers harm in that stage, and a trial that lapses.

**Tests.** `AppliedCode.IsNotTriedWhileBillingIsOutOfReachAndSaysSoIfItWas` and `AppliedCode.ThatGetsNoFurtherThanItsFirstStageLeavesNoTagsToABacklog`.

**Cost.** An `apply` of code asks each billing shard one more question.

## A failed trial with params repriced a backlog

**Found by** a model testing this fix from outside. A waiting move from before an `apply` of code 2 was billed 205 for 105, once code 3 had been tried with a new price and had gone back. 0.3.0 billed 105.

**Cause.** Tried params are for a member's next step, so the tried code takes its whole backlog, and its spans are dropped. Going back only renamed the one span that was left.

**Fix.** The leader remembers those spans, and logs them again if the code goes back from the first stage. The test is `AppliedCode.ThatWasTriedWithParamsGivesABacklogItsEarlierCodeBack`. Its first version let the backlog wait for 60 s, and then found no early bills in the log.

**Left.** They are only in the leader's memory, so a change of leader in the first stage loses them (`failover-in-trial-reprices-backlog`). To log them needs a new field in snapshots, which was not built. Keeping the spans in force would give earlier code the tried params.
