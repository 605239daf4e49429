# `why` missed two standstills that `status` knew

**Found by** a model testing the operator's tools from outside: `ops-why-running-while-log-ahead` and `ops-why-misses-awaited-decider`. It said "running" while nothing ran, and blamed a busy thread for a timer that waited for the shard that decides stops.

**Cause.** `why_held` read neither field. The third standstill in the verdict, a port that is ahead, was not looked into.

**Fix.** It reads both. The first try passed its unit test and not the find's script: `why` gets a brief status, which left `log_ahead` out. That costs no pass over the federates, so it is now in every status.

**Cost.** None.

**Tests.** `Why.NothingRunsWhileTheLogIsAheadOfTheClock` and `Why.NamesTheShardThatDecidesStopsWhileATimerWaitsForIt` failed without the fix. `Why.HearsThatALogIsAheadOfTheClock` runs real nodes, and fails if the brief status leaves `log_ahead` out. Both finds' scripts pass.
