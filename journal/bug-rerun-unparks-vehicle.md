# A rerun of `publish --session --pool` signed a parked vehicle on

**Found by** a model testing the clients from outside, as `rerun-unparks-vehicle`.

**How it showed.** A command sent two moves and parked. Run again, it signed the vehicle on, so billing stood. At another seat its input was refused. By the code it also took the seat from the vehicle's next session.

**The cause.** `take_seat` is no item of a replay, but the sign-off is. So the rerun took a new tenure, and passed over its sign-off as saved. A replay counts by port, so at another seat the same input differed.

**The fix.** A replaying session's count for a port now lists the tenures that it has signed off there. `TakeSeat` says how far the publisher has come through those of its holder and pool. If a later one is listed, the answer names that one, and nothing begins. Anything new that is sent to it is refused, as it would have been in the first run.

| Option | Why not |
|---|---|
| Refuse a seat to every session that has saved something | The rerun after a crash needs its seat back. |
| Ask the seat who held it last | It forgets that, and it cannot tell a session that parked from one that crashed and was taken over. |
| Count only the sign-offs | A gateway's session has several holders, and a program may come back to one seat. |

**The test** is `Seats.AReplayBeginsNoTenureThatItsSessionHasSignedOff`.

**The cost.** Format 5 and protocol 5 each have one more field. A session keeps 16 bytes for each such tenure, for the latest 256 on a port. A replay of more than that, or of a sign-off that 0.3.0 saved, still takes a seat.

## A rerun after a force-off or an expiry

A model testing that fix from outside found this, which the code before it had too. The list had only the tenures that the session signed off itself. After a force-off the rerun got the seat that had been vacant longest, and a replay counts by port, so its input differed. It failed, and left that seat signed on, so billing stood.

**The fix.** A port's count also lists the tenures that the session has used and not signed off. If the replay comes to one that is over, it gets a new tenure in that same seat, and goes on. If another holder is there, it gets the old tenure, so nothing is signed on and its first new message is refused with advice. `TakeSeat` says which tenure the publisher was last given, so the publisher that lost a seat itself may still take any.

| Option | Why not |
|---|---|
| Count a replay by pool and holder | It would serve the rerun at any seat. But every stored count is by port, and one port's may mix several holders and tenures, so those could not be converted. |
| Move the counts to the new seat | The same mixing, and the publisher has had its counts before it asks for a seat. |
| Always give the old tenure | It is safe, but refuses the rest of the input even where the seat stands empty. A pool of one seat took it before. |
| Ask the seat who held it | It remembers that only for the replay window, and not by session. |

**The tests** are `LostSeat` in tests/clients.

**The cost.** One more field in format 6 and in protocol 6, and 16 bytes in each record of a replaying session at a seat. A tenure that an earlier version saved is not listed, so its rerun still takes any seat.
