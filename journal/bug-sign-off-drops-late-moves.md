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

**What remains.** A sender in the seat may be in quarantine, or wait for longer than its reader's maxwait. The reader then makes its last step by a timeout, and what comes later is recorded as tardy with no handler, as for a sender outside the seat. To mend that too, a federate would have to keep its state and make steps after its last tag.

A second look at that remainder (`last-step-misses-moves-of-slow-stage`) weighed these against the code, and built none.

| Option | Why not |
|---|---|
| Put the last tag past the slow stage's maxwait | The tenure's timers tick on, so a meter charges for time after the sign-off. It does nothing for a quarantine, or for a result that the slow stage passes on in its own last step. |
| Move the reader's last tag on at each timeout | The same, for as long as a quarantine lasts. |
| Cut the slow stage's wait short | It would act on less than its file promises. |
| Wait without limit where the reader has one sender and no timer | That harms no zone, and would mend the repro. But a stage that reads `presence`, as one with a result does, would lose moves as before. |
| Let the reader linger after its last step, for tardy messages of its own seat alone | This is the one to try. It needs a state with no ticks, in which bookings are kept and outputs follow the clock, in the engine, snapshots, `verify`, a change and a seat's subscriptions. |

**The tests** are `SeatEnding.*` in tests/recovery, and `check_last_steps` in the simulator.

| Elsewhere | Result |
|---|---|
| A forced sign-off or an expiry | The same fault, and the same code. The first test forces one too. |
| A quarantine after a timeout, with a sound handler | No sign-off is refused any longer. |

**The cost.** A sign-off after a timeout may be a microsecond later. A last step behind a long backlog of its seat can be recorded as an overrun.
