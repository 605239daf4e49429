# `verify` took whatever it could read for all that was committed

**Found by** a model testing the checks from outside. `guards-verify-misses-lost-copies`: two of a shard's three logs were deleted, and it said "the whole history". `guards-verify-live-false-violation`: on running nodes, up to 5 of 60 runs reported a lost entry.

**Cause.** A missing log was taken for a replacement's, and even counted toward the majority that shows that nothing committed is missing. Each log's end was taken as final, though a receiver that is opened later has more.

**Fix.** `take_stock` looks at the folders first. A folder that has some logs and lacks one is a violation, and so is a shard with no log in a majority of its folders. Any other gap is named. If a sender's node runs, or under a majority of its copies was given, what arrived from past its end is unchecked. `history`, `replay` and `sum-up` no longer count a missing log when they read round damage.

**Left.** Nothing on disk tells a replacement from a folder that has lost all its logs, so one such folder of three is named and passes. On running nodes the best copy is still read to its end, committed or not.

**Tests.** `Stored.LogsThatAreGoneFailTheCheck`, `Stored.AReplacementThatHasNotRunIsNamedAndPasses`, `Stored.ASenderThatMayHaveGoneOnIsNotBlamedForWhatItsReceiverHas`.
