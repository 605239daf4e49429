# An older publisher took a session back, if the two were made within 250 ms

**Found by** a model checking a record of clients' requests: `older-publisher-wins-within-250ms`. Nothing was lost or doubled, and the later one was told.

**Cause.** An [epoch](session-homes.md) was the latest time at which its publisher could have been made, so it was too young by an unknown round trip. Whoever compared with it had to allow for the slowest, 250 ms.

**Fix.** An epoch is the earliest such time, and one that asks compares it with its own latest. The doubt is then the two round trips that really happened. Making the margin the asker's round trip alone would have been wrong: it is the holder's that skews the holder's epoch.

**Cost.** If the home fails over to a clock that is behind, a publisher that was made less than that difference after the holder is refused, and told. The margin used to hide 250 ms of that. One assertion of `Epoch.AClockThatWasAheadLocksNoName` had the older publisher win by the margin, and now has a holder whose epoch is ahead of the present.

**Tests.** `Epoch.OnlyTheRoundTripLeavesTheOrderInDoubt` failed without the fix. `Epoch.AHolderThatWasSlowToAskDoesNotSeemYounger` passed before, and guards against the wrong fix above. The find's script passes.

**The changed assertion**, as judged by a model that wrote neither. The old one was wrong: on a steady clock its asker is 99 ms older than the holder, with round trips of 1 ms, and it had to win. That is this bug. The new one is as strict about what the test names.
It fails if a holder's epoch from the future locks the name. It also fails if that is excused only past 250 ms, which the test's first assertion misses. That the asker wins within the real doubt is asserted by `OnlyTheRoundTripLeavesTheOrderInDoubt`, which fails if the margin comes back.
What no test promises any longer is the cost above, since that input is the same as the bug's.
