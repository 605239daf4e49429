# A client's time fell at a change

**Found by** a model testing the clients from outside (`clients-now-falls-at-a-change`). A client with a wrong host clock was out of touch during an `apply --stop`. Its `now()` then fell by 4 to 10 ms, its next tag was refused, and its publisher failed.

**Cause.** With a wrong host, `now()` is the upper bound of the time, which drifts ahead between samples. What keeps it from falling was part of the clock, and each generation has a new clock.

**Fix.** The new clock shares the last time given with the old one, which other threads may still read. It also takes over the known falls of the time, by which old commands keep their ages.

**Test.** `Clocks.TheNextGenerationsClockDoesNotFallAndKnowsOfEarlierFalls`. It fails if `succeed` does nothing. The tester's script shows that a change calls it.

**A lead.** By reading, after 34 minutes out of touch the drift passes the second for which `now()` stands still, so it falls. Nobody has shown that.
