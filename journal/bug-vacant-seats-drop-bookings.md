# A booking shut every vacant seat, and delayed inputs read as absent

A model testing the ordering from outside found both (order5-booking-blocks-every-seat, order5-delayed-input-of-seat-reads-absent).

**How it showed.** After one speed limit was booked for five minutes ahead, every new tenure began five minutes ahead. And behind a connection with `after = "2s"`, a `complete` federate read the first 20 fees of its tenure as absent.

**The cause.** A vacant federate dropped every message. To hide that, the next tenure began after the last one that was sent, and took delayed inputs to be silent for their delay.

**The fix.** A vacant federate keeps what is due at the shard's ceiling or later, since no tenure can begin before that. It lets go as the ceiling rises. The rule is in src/core/history/seat_inbox.hpp, for the engine, the replay and a change. `verify` has its own.

| Option | Why not, or why |
|---|---|
| Refuse the seat, or the wiring | The manual allows both bookings and delays. |
| Keep one copy for each channel, and fill the queues at a sign-on | It saves memory, but needs a new table in checkpoints, changes, backups and the black box. |
| Let go only when the next message comes | Whatever judges backlogs by their queues would have to know of stale messages. |
| **Ordinary queues, with an index of their first tags** | Chosen. A new ceiling visits only the queues that have something to drop. |

A delayed message that was sent by the end of an earlier tenure is still dropped, on record. It may be that holder's.

**Older logs.** A tenure of format 4 reads only what was sent in it, so a `Tenure` says which rule it has. A snapshot of format 4 has no kept messages and a raised floor. A replay that passes one takes both over, or two copies could disagree about the next sign-on.

**The tests.** `SeatBeginning.ABookingGoesToWhoeverHoldsTheSeatAtItsTag` and `ADelayedMessageIsReadUnlessItWasSentInAnEarlierTenure` in tests/recovery, and `Seats.AChangeKeepsABookingInVacantSeatsAndGivesItToNewOnes` in tests/clients.

| Elsewhere | Result |
|---|---|
| A booking that is queued when a holder leaves | The same fault. It is in the first test. |
| A spare with a booking or a delayed input | A spare is a vacant seat, so the same code mends it (`BookedSpareTest` in python/tests). |

**The cost.** A vacant seat queues and snapshots bookings, and messages whose delay is over 25 ms, as a held one does. A seat that dropped a booking before the upgrade is still not free until that tag.

**A regression that was kept.** A model testing the fix showed that an answer which is sent over a delay during a vacancy reaches the next holder (`next-holder-gets-last-holders-order`). The node cannot tell it from a reading that the next holder needs. A sender can avoid this by `presence`, whereas the old bug told every new holder that a present input was absent. So the old bug was worse. The wiring can tell the two apart, and that has [mended it since](bug-next-holder-gets-last-answer.md).

The fix also made `verify` forget a former spare's first tag, and report a message as missing. `Spares.GoOnPassingOverWhatIsFromBeforeTheyBeganAfterAChange` showed that, and it is mended.
