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
