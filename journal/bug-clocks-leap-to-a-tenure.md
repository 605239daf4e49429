# Every clock leapt to a tenure that began far ahead

A model testing the ordering from outside found it (order5-booking-makes-all-clocks-leap).

**How it showed.** After a booking for five minutes ahead, a sign-on and a failover, 309 s of rent were billed in 12 s.

**The cause.** The tenure began at the booking's tag. Its stamped port raised the shard's ceiling to its own floor. The next leader took the ceiling, less a second, for a time that had been reached, and all nodes followed it.

**The fix.** The last two steps are each mended. Refusing a seat that could not begin within a second was tried too, and undone: a feed that was always two seconds ahead then shut its pool for good.

- The ceiling does not follow a floor that is over 250 ms ahead. Such a floor comes from a logged tenure or message, so no later leader needs the ceiling to find it.
- A new leader's clock keeps up with entries and steps, and no longer with the ceiling. That also covers a log of format 4 that already has such a ceiling.

**The tests.** `SeatHolding.AHolderThatPromisedFarAheadMovesNoClockAndHoldsUpNobodyElse` and `ACeilingThatIsFarAheadMovesNoClock` in tests/recovery.

| Elsewhere, or predicted | Result |
|---|---|
| A holder promises five minutes ahead, leaves and signs on again | It showed, and is the first test. |
| A raised ceiling puts off every sign-on in the shard, with no failover | It showed, and is in the same test. |
| Forcing off a holder that promised far ahead frees nothing until then | True, and it stays. Readers have been told of that silence. A seat's ports take only 200 ms ahead unless the file says otherwise. |

**The cost.** None in speed or format. A log that already has a ceiling far ahead begins no tenure until then, where it used to leap.
