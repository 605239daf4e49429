# How large is the hot path?

## The problem

One scheduler, one credit and one flush time were to leave `order`, `link`, `shard` and `replication` smaller, with a quarter of their constants. Once they were built, a count gave 27% more lines and about as many constants.
`Leader` and `Replica` still had many jobs, and several portions of work had outlived the quantum.

**The aim was not met.** There are fewer constants, but more lines and more modes.

## The count

It takes the four folders without tests and `sim/`.

- A *line* is neither blank nor only a comment.
- A *named* constant is a `constexpr` whose value has a number other than 0 and 1. Flags, sentinels and units are left out.
- An *inline* one is any other statement with such a number. That includes every halving and doubling, so hiding a constant in an expression only moves it to this column.
- A *mode* is a lasting condition that changes when work is done, or whether. These were listed by reading, so that column is a judgement. It was made at 019c4eb.

| | Lines | Named | Inline | Modes |
|---|---|---|---|---|
| 0.1.0 (825fc35) | 9,848 | 141 | 67 | 29 |
| With the scheduler and the credit (ad3006d) | 12,548 | 130 | 82 | 27 |
| The changes below | +172 | -30 | -3 | 0 |
| Other work on catching up, holds and cost | +579 | +3 | +6 | +3 |
| Without the next two rows | 13,299 | 103 | 85 | 30 |
| The hot heir, and clients that follow it | +800 | +7 | +13 | +7 |
| Moving copies | +814 | +6 | +2 | +1 |
| **All (a697f4e)** | 14,913 | 116 | 100 | 38 |

The rows with a sign add up the commits of each kind. Headers outside those folders hold 4 more such constants in 0.1.0, and 7 now.

| Named constants | 825fc35 | ad3006d | Now |
|---|---|---|---|
| That pace or share out work, as a bare number | 120 | 86 | 67 |
| The same, as a multiple of another | 1 | 12 | 16 |
| Limits on what users and peers may do | 6 | 15 | 16 |
| Layout of memory, and prefetching | 11 | 12 | 12 |
| What a status shows | 3 | 5 | 5 |

| Modes | |
|---|---|
| Gone, 9 | Swamped, buried, draining, pressed, hurried, guest, contested, calm, throttled |
| Left, 20 | Far behind, urgent, close call, thrifty, paced, crowded, unawaited, leased, bound, overtaken, repeating, held by the quota, held back, capped, cold, heir, reluctant, patient, wary, far off |
| New, 10 | Overdue, late, set aside, timing out in runs, dropped behind, leaving in parts, left out of the lease; then at its limit, pressed by live work, announced |
| For the heir and for moves, 8 | Late leader, overslept, loyal, limping, warming up, holding parcels at a handover, on a detour, standing aside |

## One job for each class

`Replica` gave its takeover, its clients and its log's upkeep to `Takeover`, `ClientRouter` and `Housekeeper`. `Leader` gave the running of federates to `Runner`.
`LeaderParts` is read-only, but for adding a record, a quarantine and waiting for a commit. A part that changes more is given that in `Leader`'s constructor.

The splits cost about 200 lines of declarations. 300 seeds of the simulator checked as many acknowledgements and deliveries before the change to `LeaderParts` as after it.
A search for repeated lines and for functions that nobody calls found next to nothing, so there was no slack to pay for them with.

## Constants that went

| Was | Is |
|---|---|
| 512 KiB of a link's backlog in a turn, 1 MiB for sinks, 256 federates or 250 µs of moves to new code | The quantum. Moves are background work. |
| A backlog of up to 256 entries is live work | One is while its entries are not overdue. |
| Five first retries and looks, of 10 or 20 ms | The heartbeat |
| Three retries of 2 ms | The flush time |
| 20 ms for an acknowledgement, a snapshot or a sync to share another's cost | `longest_deferral` |
| Waits of 100 ms, 200 ms and 1 s for things that change slowly | `inspection_period` |
| 64 MiB of waiting requests, 128 MiB kept free on a disk | The credit's budget, and twice it |
| A steady reading of the clock every 64 runs, in case the local one is set back | One whenever the local clock has not moved on |
| A cap on the incident scan's stride, 512 bytes for a waiting request | The log's end, and the request's true size |

The changes to links were tried under simulated load, on six seeds, before heirs. Missed decisions went from 7,593 to 7,083 after a kill, from 6,862 to 5,513 after a pause, and from 13,562 to 14,355 in the one burst that fails.
A long round trip and a blackout missed none either way. Nothing was timed on a real host.

## What stayed, and why

Seventeen rules were switched off in turn at c401132, on four seeds each of six troubles. The guess was that several had outlived the old slices. The hot zone's misses moved by half either way whatever was switched off, so this can show only large effects.

| Switched off | Effect | Verdict |
|---|---|---|
| A follower stays ready for 200 ms after a false alarm | None, and no test fails | Now two heartbeats |
| Frames gather while crowded | 6% more packets | Kept |
| A close call hurries its batch | 6% fewer packets, and a fifth more misses with slow syncs | Kept |
| Snapshots every 6 MiB | 1% less work, and 12 runs fail against 10 | Kept |
| A batch waits behind those on their way; a late arrival is urgent; stale entries are skipped unread; nothing is overtaken when far behind | Little here, but a named test fails for each | Kept |
| Acknowledgements share packets | 0.1% more packets | Kept. On a few nodes the copies' traffic hides it, and many were not tried. |
| Eight others | Within the noise | Kept. These loads hardly reach most of them, which is no evidence against. |

- **A repayment covers at most 32 entries.** Without that, five tests of overtaking no longer met an open range. It was put back.
- **`Member::lag`** is how a rehearsal makes a federate late, and dozens of tests use it. Only the engine can hold a federate back, and that takes it a few lines.
- **`RequestQueue`** is where requests wait for credit. It has no portion of its own, and now no constant.
- **Equal numbers with different reasons** were not merged, and none was rewritten as a multiple of something that does not cause it. Either would lower the count, and tie together what should move apart.
