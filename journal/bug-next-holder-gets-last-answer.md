# A seat's next holder got the last holder's order

A model testing the [fix for delayed inputs](bug-vacant-seats-drop-bookings.md) from outside found it (`next-holder-gets-last-holders-order`). That fix had caused it.

**How it showed.** A asked for job 1 and left. The planner answered over a delay of 2 s while the seat was vacant. B took the seat, and was ordered to do job 1.

**The cause.** A tenure read all that was sent since the last sign-off. The message itself does not show whether it is a fee for whoever comes, or an answer.

**The fix.** The wiring does. An input can bring an answer only if its sender hears from the seat, and it is addressed to the seat only if no other seat reads it. `mark_answers` marks those inputs in the plan, and in an older plan as it is loaded. After a first holder, they leave out what was sent before the tenure, with a `Dropped` record for what would have been due in it.

| Option | Why not |
|---|---|
| Leave out every delayed input, as 0.3.0 did | That is the old bug: fees read as absent. |
| Leave out all that comes from downstream of the seat | A zone's picture goes to every seat, and a new holder needs it. |
| Begin the next tenure only after the delay | A vehicle would wait for a vacant seat. |

**What it cannot know.** A sender that keeps a request until after the next sign-on, or names the seat inside a message for all seats, must read `presence`. So must a client that answers through a port of its own.

**The tests.** `SeatBeginning.AnAnswerThatWasSentInTheVacancyIsDroppedOnRecord` and `WhatGoesToEverySeatIsNoAnswer`, in tests/recovery.

**The cost.** Such an input reads as absent for its first delay, as in 0.3.0. `InputSpec` has one more field in format 5.
