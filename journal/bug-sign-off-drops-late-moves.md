# A sign-off dropped its holder's late moves, or cut off its gateway

A model testing the ordering from outside found both (order5-sign-off-drops-holders-late-moves, order5-sign-off-of-quarantined-seat-blocks-gateway).

**How it showed.** A vehicle came back in reach, and sent 20 moves and its sign-off in one frame. All were confirmed, and the second stage of its seat booked none. And when a vehicle left a seat with a quarantined federate, nothing more of its gateway was saved.

**The cause.** A tardy handler's actions are stamped by the clock, so after a sign-off they fell past the last tag and were dropped. The shard tried to avoid that by refusing a sign-off while tardy messages waited. That missed messages that had yet to become tardy, and held up everything behind the sign-off in its session.

**The fix** is in src/core/order/leaving.cpp, and the refusal is gone.

- If a federate has timed something out, the last tag is at least a microsecond past all that it has closed. A leaving federate's actions are stamped in that microsecond, each at a tag that no other federate of the seat has had.
- The last step waits for the federate's own tardy messages. It times nothing out while a member of the seat can still run, and does not take a sender in the seat to be silent between its ticks.

| Option | Why not, or why |
|---|---|
| Save the sign-off, and choose its tag once the seat has drained | It needs a third state in every tool and in the format. A quarantined seat would stay in its zone's picture, and hold up billing. |
| Let the last step wait for its seat without limit | It was built first, and loses nothing. The simulator showed in 1 seed of 901 that it breaks P3. A zone that relies on a seat's maxwait would then stand for as long as a quarantine. |
| **Wait only within the maxwait, and for work that can run** | Chosen. |

**What that left.** A sender in the seat may be in quarantine, or wait for longer than its reader's maxwait. The reader then makes its last step by a timeout, and what came later was recorded as tardy with no handler.

A model testing the fleet from outside showed that as `last-step-misses-moves-of-slow-stage`. These options were weighed against the code.

| Option | Why not |
|---|---|
| Put the last tag past the slow stage's maxwait | The tenure's timers tick on, so a meter charges for time after the sign-off. It does nothing for a quarantine, or for a result that the slow stage passes on in its own last step. |
| Move the reader's last tag on at each timeout | The same, for as long as a quarantine lasts. |
| Cut the slow stage's wait short | It would act on less than its file promises. |
| Wait without limit where the reader has one sender and no timer | That harms no zone, and would mend the repro. But a stage that reads `presence`, as one with a result does, would lose moves as before. |
| Let the reader linger after its last step, for tardy messages of its own seat alone | It needs a state with no ticks, in which bookings are kept and outputs follow the clock, in the engine, snapshots, `verify`, a change and a seat's subscriptions. |
| **Vacate as before, and give the seat a second, short tenure** | Chosen. A vacant federate already keeps its state and its bookings, and its outputs follow the clock. |

**The second fix** is the *epilogue*. A federate that is past its last step holds the tardy messages of its seat's other federates, if it has a handler for them. Once all have made their last steps, they get a `Tenure` of one microsecond at the seat's first free tag. It keeps their states, has no ticks, and reads nothing from outside. The first fix then stamps the handlers' actions, and later stages take the corrections in order. A change keeps the states of a seat that is not done.

The same hold covers a message that comes between a timeout at the last tag and the last step, as with `absent_after`. Its handler ran, and the last step dropped the action.

`verify` and the simulator now accept a handler after the last step, but only in an epilogue and for a sender in the seat. The simulator fails a run in which such a message misses its handler. None of 2,000 ordinary fleet seeds reached an epilogue. A scratch build with larger seats, handlers on every input and a lag on some stages passed 5,000 seeds, and took 2,816 messages in epilogues. It ran without the check of true time, which knows nothing of that lag.

**The tests** are `SeatEnding.*` in tests/recovery, `Epilogues.*` in tests/change, and `check_last_steps` and `check_late_for_past_holders` in the simulator.

| Elsewhere | Result |
|---|---|
| A forced sign-off or an expiry | The same fault, and the same code. The first test forces one too. |
| A quarantine after a timeout, with a sound handler | No sign-off is refused any longer. |

**The cost.** A sign-off after a timeout may be a microsecond later. A last step behind a long backlog of its seat can be recorded as an overrun.

A held message is recorded as tardy only in its epilogue, which a quarantine puts off. What `presence` passed on at the last step still lacks it, so the correction needs an output of its own. A change may need consent to lose the state of a seat that is not done. Format 5 has one more field.

**Two regressions of the epilogue.** A model testing it from outside found `epilogue-drops-next-holders-booking` and `epilogue-makes-false-tardy`. A job that was booked for a vacant seat was dropped by the epilogue, which had been put down as a cost, though the manual promises that job. And a message that was due in the vacancy before an epilogue was recorded as tardy, even at a `complete` federate.

Both came from counting the epilogue as a tenure for inputs that it does not read. For those, the vacancy now begins at the tag that the epilogue has as its `last_before`, and the next tenure takes that tag over. The seat's own messages have all been dropped by then. `verify` and a change go by the same rule, and no field is added. The tests are `SeatEnding.AnEpilogueKeepsWhatIsBookedForTheNextHolder` and `SeatEnding.WhatWasDueInTheVacancyBeforeAnEpilogueIsNotTardy`.

**What remains** is `second-epilogue-drops-booking`. A quarantine in an epilogue can make a later stage need a second one, whose `last_before` is the end of the first. What was booked before that is dropped, and by the code what was due before it counts as tardy. A second epilogue needs both tags, and a `Tenure` has room for one. The seat's port has the other, but its snapshot may be from another tenure than the federate's. One more stored field would mend it, and has not been tried.
