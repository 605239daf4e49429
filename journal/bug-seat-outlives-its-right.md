# A seat outlived the right to hold it

A model testing the clients from outside found it (edge-seat-outlives-its-right).

**How it showed.** A vehicle was certified again without its pool, and its old certificate was withdrawn. It reconnected with the new one, and its readings were still saved in its seat.

**The cause.** The right was judged once, when the session took the seat. A session outlives its connection and its certificate.

**The fix.** The first item that a connection sends to a seat's port is judged as `take_seat` is, by the pool and the holder's name. Later ones need no check, since a connection has one certificate.

**The test.** `SeatHolding.ASessionThatResumesWithoutItsRightIsRefused` in tests/recovery.

| Elsewhere | Result |
|---|---|
| A question about progress, and the list of unsaved ports at an opening | They had the same fault, and use the same check. |
| A gateway whose `--session` is narrowed | The same fault. It is in the test. |
| A spool that keeps its seat across restarts | It resumes a session like any publisher, so the check covers it (read only). |

**The cost.** The sign-off is refused too, so such a seat stays held until it expires or is forced off.
