# `up` passed on a suspension that was no longer true, or never had been

Found by models that tested ordering and the operator's tools. Closes `order-up-stale-suspension`, `operator-stale-suspension-skips-ticks` and `operator-suspended-at-zero-drops-ticks`.

**How it showed.** After one suspended run, each later crash of `up` lost the ticks of its outage: 29 of 93 were booked. And Ctrl-C while no shard had a leader was kept as a stop at tag 0, so 40 ticks that were owed from before it vanished.

**Cause.** The file `suspended-at` was removed only when a run ended in order. Each shard then made up a stop at its own furthest tag, whatever the file said.

**Fix.** A suspended stop is now in the decider's log ([bug-shards-guess-at-stops.md](bug-shards-guess-at-stops.md)), so the file matters only if the decider missed it.
It holds the time by which every node had ended, which no shard can have passed, and is removed before the next run's nodes start. Only the decider heeds `--stopped-at`, and only if it has neither a tag nor a gap beyond it.
So an option that is left in a unit file does nothing. A stop at tag 0, as an earlier version may have left, is ignored.

Deleting the file altogether was the first plan. Then a run with one copy whose decider was dead would have billed the pause.

**Test.** `DecidedStop.AnOperatorsWordForAStopCountsOnce`.

**Cost.** If `up` is killed between removing the file and the decider's first commit, timers catch up through that pause, alike in all shards.
