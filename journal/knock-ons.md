# Timeouts that cause the next

## The problem

With every first yard stage 80 ms late under 1 ms of delay, the second stages time out, as they must. But the later ones did too: 1,814 and 3,934 times beside 3,000 with logs on a shared disk, and 50 times with logs in memory.
Nearly all were at the third stage, and each stage after it had about a third as many as the one before. With late lidars it was the same hop: from a fusion that had timed out, or its zone, to a guard or a yard stage in another shard.

A timeout is a [choice](choices.md), so its output waits for a sync. That one hop takes three one-way delays and the sync, and the gap between two maxwaits is 5.5 ms. The hops after it are under a lease, and win time back.

## Options

| Option | Verdict |
|---|---|
| Wider [margins](budgets.md#margins) | Any stage may be the first to time out, so every gap would need the sync. Eleven gaps of 7 ms leave a fusion 8 ms. |
| Log the intent to time out a sync ahead, and commit only its withdrawal | No sync after a timeout. But recovery would have to enforce intents, so a mistake would be a wrong answer. Not built. |
| Wait on within the 5 ms of tolerance | No new record, but only 2.5 ms more. Not built. |
| Make the latest start the maxwait, and time out earlier unless told otherwise | No new record, but every check of a hold would be looser by the margins. Not built. |
| **Keep the maxwait, and log an extension for one tag** | The margins are spent once on a path and not at every hop. `verify` bounds each extension by the plan's grace. |

## What is announced

The first version announced the frontiers that a link held back for a timeout's commit. That came a round trip after the step, and never without a lease.
Now any step in the second half of its maxwait announces its outputs at once. That also covers a zone that runs just after its fusion's timeout, with no search for what rests on it.
A federate that extends its wait announces too, or its own reader would time out.

An announcement rides with the link's next parcel, and goes by itself after three quarters of a hop. A reader with no maxwait does not pass one on.

## Two things that went with it

**A step at 60 ms lost its lease.** A shard whose newest step was 50 ms old counted as stale, and its batch waited for its commit. A chain under a budget of 100 ms gets there by plan, unless other ticks keep its shards fresh.
The age now allows for the shard's derived maxwaits.

**Only what was announced to another shard is hurried.** Any step near its maxwait used to seal a batch at once. With free-running sensors each timeout has a moment of its own, so late lidars doubled the batches.
Hurrying nothing was tried first, on the guess that the grace covers a flush time. It does once, but a late chain pays it at every hop: see the last table.

## Figures

In the simulator, eleven stages on four nodes, with 1 ms of delay, syncs of 8 ms, and the source 80 ms late:

| | Stages that time out |
|---|---|
| Before | All 11 |
| With extensions | 5: the first and the last four |
| And the lease kept | The first |

The loaded ports, failing seeds of 1 to 12, before there were heirs:

| | `late-feeds` | `slow-syncs` | Batches a second in seed 12 of `late-feeds`, calm and late |
|---|---|---|---|
| Before | 1 | 3 | 2,030 and 4,100 |
| With the first version's extensions | 1 | 3 | |
| And nothing hurried | 0 | 0 | 2,030 and 2,050 |

With heirs, 8 and 5 seeds failed with or without this change. Heirs start to replay at about 1.4 s, and the calm's cost was taken from 0.5 s. It is now taken over the calm's last second, with the same limit.
Hurrying what is announced also fails none.

The port at scale 1 with delay, skew and late first stages for 3 s, logs in memory, one run a row, on a 32-core host with a load of 20 to 70 from other work. The second stages time out 3,000 times.

| | Syncs | Timeouts further down the chains | `yard` on time | Its lag, p50 and worst, ms |
|---|---|---|---|---|
| Before | Quick | 50 | | |
| Extensions, nothing hurried | Quick | 0 | 100% | 89.8, 97.9 |
| The same | 3 ms | 327, at the last three stages | 96.7% | 91.8, 101.7 |
| **Extensions, announced work hurried** | 3 ms | 23, in a run with a takeover | 100% | 86.9, 96.3 |

A lease hop there takes about 5 ms where 4 are planned, so the chain has little grace left at its end.
