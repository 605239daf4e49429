# Leaders were deposed for their own work, again and again

Found by models testing from outside: `core-slow-backlog-deposes-every-leader`, `stress-k30-large-state-endless-elections` and `stress-large-entry-starves-heartbeats`.
Each is a leader whose heartbeats wait behind its work, and whose successor has the same work to do.

| Find | Cause | Before | After |
|---|---|---|---|
| A backlog of 200 ms steps | `Engine::run` made 32 steps without a look at the clock, if they had no maxwait. The replay of that entry was as long. | No result for 65 s | Caught up in 21 s, with no election |
| 48 MiB of state, with deadlines | Saving, copying and loading are each one call, and outlast 45 ms. | 19 terms in 30 s | None, after 2 to 6 at the start |
| 20 MiB of state at 200 Mbit/s | Heartbeats and their answers wait behind the entry. | 15 terms in 30 s | None |

## Options

| Option | Verdict |
|---|---|
| A longer timeout, or more `Patience` | It slows every failover. A save in ten seconds is no habit, either. |
| Heartbeats in their own lane | Each names the entry before it, so the follower would ask for that again. |
| The leader announces how long it will be busy | Simple, but a pause or a cut within that time would be found late. |
| A thread that always sends heartbeats | A worker that hangs would keep its shards. |
| Such a thread, only during work that is known to be long, and for a bounded time | Taken. |

## Fix

The engine asks between two steps whether its slice is over. The rest is a new message, `SignOfLife`, which changes no term and counts towards no commit. [Architecture](../docs/internals/runtime.md#long-work) has the rules.

- `Feeder` sends it beside an entry that is on its way. Without the bound of 1 MB/s, a leader whose line only trickles would stay.
- `shard::LongWork` knows what is long, and `net::Deputy` repeats the signs meanwhile. A follower's signs keep its leader from stepping down.
- A small shard on the same thread gets no signs. It starts elsewhere at once, and a save of 2 s would otherwise hold its brakes for 2 s.
- `shard::Presence` sends signs between shards in a long turn. With the shorter slice alone, two shards with steps of 300 ms on one thread were still deposed.

With 48 MiB of state on a busy machine, a leader was paused three times in a save and three times at rest. The next one served after 382 to 405 ms, and after 321 to 424 ms.

## Cost

- One reading of the clock for each slice, and one between steps that have no maxwait. It was not measured.
- A thread for each worker that has had long work.
- A hang inside a save or a replay of a shard with a large or slow state is found only when the allowance ends: 1.5 s for 48 MiB.
- A leader whose line has slowed, but not below 1 MB/s, now stays, unless its shard has deadlines (see below).
- Protocol 3 has a new message and a new kind of frame.

## What is still weak

- A copy learns that a small state is slow to save by being deposed once, and so does the first leader of a large one.
- A single step that outlasts the timeout still causes an election, since it looks like a hang. A backlog of 700 ms steps was now worked off in 23 s, with three leaders deposed. Before, it was still 32 s behind after 70 s.
- A follower begins to replay when its leader is silent for two heartbeats, so also at each slow step. In the simulator that seemed to take two thirds of a thread from a shard with a backlog of its own.
- A follower's buffer grows in the transport, where no sign covers it.

## Tests

`SlowBacklog.*` and `SlowSave.*` in `tests/recovery`, `LargeEntry.*` in `src/replication`, and the `Signs` tests in `src/net`. Each of the four parts was switched off in turn, and tests failed.

## A slow line then held the brakes

Closes `fixc-slow-line-leader-stalls-brakes`, a regression. Found by a model testing the fix from outside.

**How it showed.** With 16 MiB of state and a leader's line at 100 Mbit/s, a brake was silent for up to 3 s at each save, though two sound copies were at hand.

**Cause.** Nothing commits behind an entry that is on its way, and the signs covered it for 1 µs a byte.

**Fix.** An unpinned shard with deadlines allows 20 ns a byte, which a gigabit line meets for two followers. One run of each, on a busy machine:

| Allowance for a byte | Longest silence on that line | Terms in 35 s, with 48 MiB on sound lines |
|---|---|---|
| None, as before the signs | 1.11 s | 10 |
| 20 ns | 0.58 s | 0 |
| 1 µs | 2.89 s | 0 |

**Test.** `LargeEntryWithDeadlines` in src/replication. Its slow line failed without the fix.

**Cost.** A slow leader is replaced after the allowance, 0.34 s for 16 MiB, and not after 45 ms.

**Left.** Where every line is slower, each save deposes the leader, as it did before the signs: the known issue `slow-lines-depose-at-large-saves`. The shard must then either stand for the transfer or never save.
Allowing more after each lost election was considered, and not tried: the lead can return to a slow node before its successor has saved, and that node would earn the long stalls back.

## The deputy never got its priority

Closes `fixc-deputy-never-raised`, from the same model. On one core, a save of 32 MiB still deposed each leader.
The deputy raised its own priority, which a real-time worker never let it run to do. The worker now raises it. src/net/deputy_test.cpp failed without that.

**Still open**, found by a model that checked a record under faults: `one-large-message-deposes-leaders`. The limit of 20 ms for each MB in a shard with deadlines also meets one large message, which each new leader must send again. On 10 Mbit/s that took 15 to 32 elections. A longer limit would bring back the stalled brakes that this one ended, so none was tried.
