# A wait counted as spinning

**Found by** the sequential model, at seed 17554 of `Maxwait.InsideAShardASenderThatCanRunGoesFirst`.

**How it showed.** A federate with `absent_after = "0s"` timed out a sender in its own shard that was able to run, although steps take no time in the model.

**Cause.** A federate whose steps feed back is set aside after 8 rounds and 2.5 ms, so that it cannot hold its readers for ever. The time ran from the first round, whatever happened in between. Here the sender made a few rounds at 22 ms. The shard then stood idle until a stamped port announced its silence at 25 ms, and the next few rounds were taken for 3 ms of spinning.

**Fix.** Every streak of rounds ends when the shard has nothing left to run. A real spinner never lets that happen, since one that is set aside returns as soon as the agenda is empty.

**Test.** `Maxwait.RoundsThatWaitedForAnInputAreNotTakenForSpinning` runs the seed. The `Endless` tests cover real spinners.

**Elsewhere.** `Surges` already forgets at a rest how long it was behind. A wait during which the shard is always busy with others still counts, as the manual says. Seeds 10085, 13169 and 15955, which once failed alike, already passed before this fix.

**Cost.** One counter.
