# Backlog behind live traffic

## The problem

With `--pinned`, a node that was cut off for 10 s hurt bystanders when it came back: 97-99% of their decisions were on time. Three backlogs ran at once, each with the priority of live work.
Its sensors caught up and sent 10 s of readings that could only be tardy. Other shards read their logs for its drives. And they fed its copies, in bursts of 2 MiB.

## Overtaking

Only the last of these was built (07a8055).

- **Accept any fresh message, and hold the input at the gap.** That needs a second queue in each input, in snapshots and in the verifier. A reader that is not closed gains nothing from it.
- **Accept in order, and put off only the handler.** The cost is logging and copying the message, not the handler.
- **Overtake only what is sure to be tardy.** The engine hardly changes, since no open input ever has a gap. A channel whose reader waits keeps its order on the same link.

| Needed care | Answer |
|---|---|
| A fresh frontier let an output promise silence, and then an old message's handler scheduled an action. | While a range is open, such an output promises no further than the input is closed. |
| Shards in a loop compare counts of messages. | Their channels are never overtaken. |
| A quarantined reader queues its tardy messages. | They are inserted by tag. |
| An old disk has the same position, but lacks a repayment. | A range starts at an entry with a real message, so the sender's receipt proves the loss. |
| Time spent in the range looked like a slow network. | A message that was stale when it was logged is the sender's fault. |
| An entry that leaves under a lease cannot be overtaken. | A shard that is far behind commits first. |

The verifier compares a link's sums only when no range is open, so a history that ends inside one leaves those arrivals unchecked, and says so.

8,000 fresh seeds, before leases, had no violation. They opened 9,546 ranges with 87,042 messages; 971 checkpoints and 11 takeovers met an open one. A build with tiny portions and no margin met 62 takeovers in 4,000 seeds, and was clean too.

| Planted bug | First failing seed |
|---|---|
| Acknowledge past an open range | 42 |
| Pass over entries that are not stale | 126 |
| Promise silence while a range is open | 2,032; `tests/cases` catches it at once |
| Leave the ranges out of checkpoints | 4,614, the only one in 6,000; `tests/cases` checks for them |

## Pacing

All runs are of the port on 8 nodes with logs in memory, on 12 cores of a machine whose other 20 were building: the load average was 26-114. Each cell is one run, and the later rows
include other changes of that hour. No verified run had a violation.

`--pinned --scale 0.25`, with a cut of 10 s. The gap includes the cut.

| | Bystanders on time, % | Longest gap, s | On time from 1 s after, % |
|---|---|---|---|
| Before (4eec27b) | 99.08, 99.03 | 10.66, 10.99 | Not reported |
| Overtaking, and all backlog shares spare time equally | 99.84, 99.93 | 11.22, 11.17 | 97.3, 98.4 |
| Copies come after what federates wait for (878a497) | 99.984 | 10.69 | 100 |
| And leases | 100 | 10.69 | 100 |

Equal shares were a wrong guess: the drives' backlog got a quarter of a turn, and three copies that nobody waited for got the rest. Holding a shard that catches up to 2 MiB for each commit was another:
on a slow disk that is less than a busy shard writes, so it now always may run at twice the clock's speed.

At scale 1:

| Fault | Bystanders on time, % | Longest gap, ms | From 1 s after: on time, informed, % |
|---|---|---|---|
| `pause=300ms`, before (two runs) | 94.1, 84.2 | 1,010; 1,800 | |
| `pause=300ms`, without leases | 85.3 | 3,190 | 63.2, 26.7 |
| `pause=300ms` | 99.991 | 80 | 100, 100 |
| `kill=2s` | 99.998 | 40 | 100, 99.78 |
| `wipe=2s` | 99.993 | 160 | 100, 99.87 |
| `cut=10s` | 99.998 | 100 | 100, 100 |
| `cut=10s --pinned`, before | 81.6 | To the run's end | |
| `cut=10s --pinned` | 81.0 | To the run's end | 36.9, 23.2 |

So at scale 1 the gain came with the leases, not from pacing. Pacing shares a thread out; it cannot help where live work alone fills it. With `--pinned` the node that takes over has three shards with deadlines on one
worker, and on this machine that worker fell seconds behind during the cut, before any backlog. Whether a quiet machine or a second worker meets the target is not known.
