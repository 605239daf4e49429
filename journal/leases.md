# Taking the disk off the path to the brakes

Leases were [later ended](bug-work-left-before-its-commit.md).

## The problem

A brake decision crosses up to four shards, and each waited for a commit. With twelve logs on one disk, every stall of that disk hit all three copies at once:
88.6-99.99% of decisions were on time and p99.9 was 32-129 ms, while the same run with its logs in memory had 100%.

Yet few things in a log are choices: timeouts, tardy verdicts, clients' messages, skips and stops. Everything else follows from the inputs, and a later leader could work it out again.

## Options

| | When work leaves | Who must run lost work again | Commit |
|---|---|---|---|
| Commit first | On two disks | Nobody | b1c722f, and still the rule outside a lease |
| At once | As soon as it is done | Every new leader | a1f38c6, removed by the next |
| **Held** | In the memory of two copies | A leader after two copies have lost their memory | 7253c32 |

The last two share everything but a few lines. A leader commits a lease, "no uncommitted choice before tag T". A leader that may lack work is *bound* by it: it times nothing out before T.

`--nodes 4`, three copies on one disk, run in turn on an otherwise idle machine. Only rows with the same letter can be compared.

| | | On time, % | p50, ms | p99.9, ms | Cores |
|---|---|---|---|---|---|
| A | Commit first | 88.6, 99.993, 98.9 | 13.2, 8.3, 9.7 | 129, 32, 82 | 4.52, 4.13, 4.15 |
| A | Held | 98.4, 100, 100 | 6.0, 5.1, 5.1 | 113, 8.8, 8.5 | 4.22, 3.80, 3.89 |
| B | Held | 99.999, 92.2, 99.55 | 5.6, 6.9, 6.0 | 19, 285, 52 | 3.56, 4.20, 3.95 |
| B | At once | 100, 99.95, 100 | 4.5, 5.6, 3.7 | 9.6, 38, 8.9 | 3.54, 4.09, 3.27 |

A was over TCP and B over datagrams. In B's second pair the host withheld 12 and 29 s of processor time.

| A chain of 12 hops, p50 in ms | One copy | Three copies | Packets a second, three copies |
|---|---|---|---|
| Held (with one copy, commit first) | 8.9-12.1 | 3.9-5.1 | 9,300 |
| At once | 2.1-3.4 | 2.4-3.4 | 7,200 |

## The choice

"At once" is quicker, and the simulator found no wrong answer in 5,000 seeds of it. It lost on what happens when one node dies.

- A bound leader needs its senders. Pinned sensors usually die with the node that ran their fusion, and the fusion's new leader then waits until that node is back.
  In `Lease.OneDeadNodeBindsNobodyEvenIfASenderDiesWithIt`, "held" timed out and went on; "at once" made no decision at all.
- A federate that replays differently is found at a failover, which is just when every leader would be bound. Its readers would wait for its release.
- In the simulator three leaders a seed were bound, against one with "held".

Asking the senders how far they had got would let a bound leader time out sooner. It was worked through on paper and dropped: a dead sender cannot answer, and two new leaders can wait for each other.

"Held" costs one round trip a hop and keeps bounded waits under any single fault. **Its price** comes after a power cut: a shard whose sender does not come back now waits for it, where it used to time out.
That is why a shard that can time out a client takes no lease, since some vehicle never comes back. So the port's `--gateways` variant gains little.

## Knowing that nothing was lost

Binding every new leader would be safe, and would be "at once" again. The restart rule already makes a restarted copy hear from both others, so only one fact was missing: whether a copy is *whole*,
that is, has all that it ever said it held. A restart ends that. It is whole again once both others were whole when it caught up, or once it has reached the end that a leader had after the restart.
A stale message could fake that end, so the leader echoes a number that the copy drew at its start. A leader is bound unless it and its voter are whole.

## Links

A link numbered its messages by the sender's log index, and a lost entry's index is used again. The first plan was to go back to the last commit at every failover. That would have turned overtaking off just when it is needed.
Instead the receiver says which term its position is from, and the sender goes back only if its log disagrees. Repeats are then found by tag. Only committed entries may be overtaken, or a repeat could not be told from a repayment.

`verify` had matched each bundle of arrivals with the sender's entries at once. It now waits until a later parcel says that those are committed.

## What the simulator found

Its check that nothing leaves before a majority has synced it had to change. It now works out for itself, from every entry ever written, when each could leave: held by two nodes, under a lease that was on two disks,
with no choice that was not. What left from an entry that was then lost must be in the final history, byte for byte. Clients are held to the old rule.

| Bug | How often | Fix |
|---|---|---|
| A cycle across shards stood still for good. Its shards go on when their counts of messages agree, and the sender needed to go on to make its count up again. | 1 in 600 | Such shards take no lease. |
| A shard that had missed a stop took it at its bound, which lay ahead, and so thought that it was still going on. | 1 in 30,000 | It resumes in any case. |
| Tags that queued behind a bound one were blamed on an earlier freeze. | 1 in 4,000 | The recovery lasts until they have run. |

## What a second reading found

The code was then read for a history that breaks it. The first four have a test that failed, and the simulator found the last two once it had a rule for them.

| Bug | Effect | Fix |
|---|---|---|
| The bound covered events before it. But a timeout closes all open tags, and a federate that seldom ticks has its next event past the bound. | **A wrong answer**: messages whose results a sink already had became tardy. | An input is not timed out until it has itself passed the bound. |
| A bound stayed in the log for good, and frontiers are not logged. | With that fix, one dead node could later have held up a quiet federate. | The leader logs the bound's end. |
| The planner took any finite maxwait to end a client's hold. With no ticks there is no event, so no timeout. | A shard further on could be bound until the client came back. | Only a federate that ticks within a lease ends the hold. |
| A copy stayed whole when a later leader cut off the entry that had made it so. | With several elections in a row, a leader could lack work and be unbound. It was shown on one copy, not as a whole history. | Such a cut ends it. |
| Snapshots leave out old timeouts, so a new leader thought that no tardy message was owed (seed 449). | A lease over a sender that was still behind. | Senders must have passed all that earlier leaders closed. |
| A lease was taken in the batch that released a federate (seed 309). | A needless bound, at worst. | None is taken there. |

A bound shard refuses a stop before its bound, as it does one before a tag that it has run. So a `--stop-at` that is new at the restart must be over a second after the power cut.

## And a third

It took in what had been built around leases: handovers, `change`, quota pauses, the incident log, urgent steps and gateways. Each bug has a test that failed.

| Bug | Effect | Fix |
|---|---|---|
| `change` went by the bound to tell whether lost steps were still to be made again. But a shard with no ticks and no maxwait ends its bound with its first batch. | **A doubled message**: a federate was quarantined after a power cut, carried over and released. Its receiver had the same message on time and then as tardy. | `change` also compares what each receiver has had with its sender's floor. |
| The planner took a timer to end a client's hold, whatever its offset. | A shard further on could be bound until the first tick. | The offset must be within a lease too. |
| A quarantined federate's actions are unknown, so it seemed to have passed the bound (simulator seed 8060725). | After its release, steps that had been let out could have been timed out. | Its floor must have passed. |

One suspicion came to nothing. A promise of silence may reach past the lease, and a lost arrival out there can become tardy and schedule an action. But no promise goes past a message that is still queued.

## Fewer syncs

Nobody waits for the commit of leased work, so its entries are written in groups every 20 ms, and a follower reports the sync with its next answer.

## Round trips that are not free

With 1 ms of delay each way, a hop took 6-8 ms of the planner's 4, and the yard chains timed out. Two things added to the 3 ms on the wire. One batch at a time was on its way to the copies, which one-core machines need
to save packets. And each hop waits for three threads to end a slice of work: the sender's, its follower's and the receiver's. One run each, with logs in memory, on a busy machine:

| Scale 1, `delay=1ms` | On time, % | Informed, % | `avoid` p50, ms | `yard` p50, ms |
|---|---|---|---|---|
| One batch on its way | 99.24 | 84.8 | 19.3 | 99 |
| Two | 99.96 | 94.0 | 13.5 | 93 |
| Five | 100 | 99.7 | 9.5 | 71 |
| Five, and slices of 0.4 ms instead of 1 | 100 | 100 | 8.7 | 64 |

So one at a time was kept only on a host with one or two cores, and [later removed](small-machines.md#one-batch-on-its-way-removed). A slice under a lease is 0.5 ms.

## A sender that never comes back

All nodes were killed, and all but the one with a pinned lidar were started. A guard with three copies and a 20 ms maxwait made none of 1,000 decisions. The price that was accepted above,
that a bound shard waits for its senders, is too high where one machine is enough to keep a sender away. The simulator had never seen it, because it mended every fault before it looked.

| Option | Worked through on paper |
|---|---|
| No lease for a shard that can time out such a sender, as for clients | With `--pinned` every shard of fusions loses its lease, and the twelve hops of a yard chain, which share those shards, each wait for a commit. |
| Log those inputs' frontiers, and commit them first | A new record at every tick, also for channels inside the shard that pass the silence on. |
| **Commit the steps of the federates that can time it out** | No new record: such a step weighs as a decision, like a client's message. |

Nothing that has left can then rest on a lost step of such a federate, so it needs no bound. Its promises of silence are not logged, but neither are those of a shard with no lease. One that has a tick each second ends the
silence, so those behind it can be bound as before. A loop's frontiers all wait for its slowest member, so there the silence passes to every member without ticks. A federate with one input and no other event times nothing out, and is left alone.

The plan lists these federates. Letting senders say so on the link was dropped, since a new leader must know while the sender is away. A plan of format 1 gets the list when it is loaded, which costs a node one reading of the whole plan.
A lease that 0.1.0 left did cover those steps, so it binds everybody once more: a lease has a second bound, for the edge, which only the first leader to find such a lease sets.

A sender with three copies and no pin is still waited for, and after a full restart it waits for all three. `why` had advised to vouch for one of the two that remain. On real nodes that ended nothing: the other still waited. It now names both.

### What it costs

Timed in turn with 0.1.0 on an idle 32-core machine, three runs each, as in the table below. The plain port has no edge, and its lag did not move. It takes 5% more CPU,
which includes the scrub, the count of owed work and everything else since; those were not timed apart.

With `--pinned` the price is real: twice to three times the median lag, a fifth more CPU, and no healthy run on the shared disk. Each fusion is at the edge, and a step at the edge makes its whole batch a decision,
so nearly every batch of those shards waits for a sync. The cure is for only what depends on such a step to wait. That was not built.

The first timing was unfair to the new build, whose runs each followed a heavy one on the same disk. The second had neither, but met a busy host on which 0.1.0 missed too. Both agree on the lag and the CPU.

The later builds are 210367f in the first pair of rows, 9cb4077 in the third, and bf06b1b in the others.

| Run | Build | On time, % | Informed, % | Lag p50, ms | p99.9, ms | Cores |
|---|---|---|---|---|---|---|
| `./dev port --nodes 4 --for 60s` | 0.1.0 | 100 | 100 | 4.05-4.25 | 7.1-7.7 | 2.83-2.92 |
| | Later | 100 | 100 | 4.15-4.2 | 7.35-8.6 | 2.94-3.06 |
| `./dev port --nodes 8 --pinned --for 20s` | 0.1.0 | 100 | 99.997-100 | 3.6-4.0 | 6.4-12 | 5.65-6.2 |
| | Later, each just after another run had loaded the disk | 98.9-99.7 | 97.1-99.4 | 7.8-8.7 | 52-84 | 7.2-7.3 |
| The same on a busy host, with nothing before it | 0.1.0 | 96.8-98.1 | 95.3-97.0 | 4.1-4.25 | 116-157 | 6.3-6.55 |
| | Later | 94.9-95.3 | 88.6-92.9 | 11-14 | 152-210 | 7.5-7.7 |
| `./dev bench a --size 10000 --threads 4`: one copy, 3 million messages/s | 0.1.0 | 100 | 100 | 3.9 | 5.1-6.1 | 2.6-2.9 |
| | Later | 99.7, 100 and 19.6 | 100 | 13, 10 and 78 | 42, 26 and 390 | 2.9-4.1 |
