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

**What remains.** A model testing this fix from outside found `rerun-after-force-off-holds-seat`, which the code before it has too. The list has only the tenures that the session signed off itself. After a force-off or an expiry the rerun gets the seat that has been vacant longest, and a replay counts by port, so its input differs. It fails, and leaves that seat signed on. No fix has been tried. Giving it the old seat is not enough, since another holder may have that by then. A replay would have to count by pool and holder, which changes what is stored.
