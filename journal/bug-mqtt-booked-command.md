# The bridge dropped commands that were tagged ahead

**Found by** a model testing the bridge from outside (`bridge-drops-command-booked-ahead`). A route with a deadline of 1 s read a port whose client tagged its orders 2 s ahead. None of five was sent.

**Cause.** A subscriber gets an ingress message once it is saved, and the bridge took any tag from the future for a clock that had stepped.

**Fix.** A command from a port that its client tags waits in the bridge for its tag. For other sources a future tag still means a stepped clock.

To send it at once would break at most once: a new connection skips only what is tagged before it. That gap was there for commands less than a deadline ahead.

**Cost.** Those now wait for their tags too. A route holds up to 64 MiB, and loses them with the bridge, like any command.

**Test.** `BridgeFaults.ACommandThatIsBookedAheadGoesOnceAtItsTag`, which failed before.

**Open**, found by a model that tested this fix: `booked-command-twice-slow-link`. A command is released by its age, which is an upper bound, so a bridge on a slower link sends it before its tag, and a bridge that takes over sends it again. That was 20 of 980, where before all that were within a deadline were doubled and the rest dropped. The tester also measured the cost: with a deadline of 20 s and a restart of the bridge, 1,068 of 10,000 booked commands arrived, and no counter shows the rest. Before, all arrived, but early.
