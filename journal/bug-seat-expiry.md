# Seats expired when they should not, and did not when they should

A model testing the ordering from outside found both (order5-quota-expires-sound-vehicles, order5-seats-never-expire).

**How it showed.** A shard at its quota refused a sound vehicle's poses, and then signed it off as `expired`. A shard with one slow step every few seconds never expired a vehicle that had vanished.

**The cause.** The shard had one time since which it had been listening. Any late look set that to now, which forgave all silence so far. Refusing messages did not count as not listening.

**The fix.** Each seat has its own count of silence, in src/core/order/expiry.cpp. A look adds the time for which the shard ran and would have taken that seat's messages. The count is never more than the seat's progress is behind.

| Option for a shard that refuses | Why not, or why |
|---|---|
| Expire nobody meanwhile | A backlog that waits for a vanished holder may be what fills the quota, and would never drain. |
| Excuse only those who were just refused | It would depend on how soon clients try again. |
| **Ask the fence about each port, and excuse those who were just refused as well** | The fence admits a port that a backlog waits for, so that one can expire. The second part covers a quota that comes and goes between looks. |

The first version excused every seat of a refused session, and did not count while any port of a seat was shut out. A model that tested the fix found that a vanished holder for whom the backlog waited then never expired, behind a gateway or with two ports (fix6-vanished-holder-never-expires-at-quota). Now only a seat with a refused message is excused, and one open port is enough.

**The tests.** `SeatHolding.AShardAtItsQuotaExpiresNobodyWhomItRefuses`, `AVanishedHolderExpiresThoughItsBacklogFillsTheQuota` and `APauseOfTheShardExcusesOnlyItsOwnLength` in tests/recovery.

| Elsewhere | Result |
|---|---|
| A full receiver, or a nearly full disk | The same fence answers for them (read only). |
| A swamped shard | Progress is compared with the time up to which the shard takes messages in, and not with the clock (read only). |
| A failover or a drain | The count still starts again, since no log says how long the last leader listened. That only puts an expiry off, and the manual now says so. |

**The cost.** A pause may count as up to 275 ms of silence, because the shard knows only how late its look is.
