# Scale

The aim was that nothing about a node grows with the cluster, and that the port is healthy on one-core machines. The first holds for memory and start-up, but not for the busiest node's sockets and packets. The second was not met by the work described here; [small machines](small-machines.md) tells how it later was, on up to 100.
Figures are single runs of 7 to 30 s on rented virtual machines, whose noise is large: the same build gave 99.81% and 99.96% on time within minutes.

## Starting and reporting

Every host planned the whole federation at `init`, and read the federation file and the whole plan at each start: 227 MiB at scale 10. Now `pack` cuts the plan once, and a node starts in 14 MiB (a035af6).

- A cache of "the files have not changed" would have kept one way to start. It still reads every table, so `--module` leaves the file out, and says so.
- The whole plan stays in every folder, unread. Giving it to only a few nodes would have broken drivers and certificates with patterns, which look names up locally. Compressed it is 6 MB.

For the report, each host checks its own copies and the merge compares digests (45aa2c7). Keeping the verifier's sum for each entry of each link would name the entry in a mismatch, but comes to
some 50 KB a second for a node, which cannot be compressed. One sum for each link is 16 bytes. The price is that both ends need their whole history.

## What the machines were short of

The first run, scale 0.1 on 16 machines, had 30% on time. The engine hardly showed in the profile. A node made 1,500 syncs and 5,000 to 7,000 packets a second, each about 100 µs, and past
75% busy its host throttled it for tens of milliseconds. A timer alone, at 0% or 50% load, was late by over 20 ms once in 2,000 machine-seconds, so those stalls were of our making.

| 16 machines, scale 0.1, TCP, before leases | On time | Informed | Batches/s | Packets/s |
|---|---|---|---|---|
| Logs on a loop device | 30% | 23% | 552 | 5,000 |
| On the machine's own disk, as in all later runs | 95.2% | 67% | 541 | 7,100 |
| A batch that nobody awaits stays open | 99.25% | 89% | 408 | 5,600 |
| And parcels to bulk shards every 50 ms | 99.39% | 91% | 400 | 5,400 |
| And one batch on its way at a time | 99.91% | 97.5% | 335 | 4,500 |
| Or, in its place, 2 ms between batches | 99.96% | 95.5% | 340 | 4,700 |

A fixed spacing does as well, but delays a shard that is idle, and was worse in a second pair of runs (98.7% against 99.7%). With logs in memory the same build was 100% on time and informed, which pointed at
syncs. Leases then took most of those away, and left packets: three quarters were entries and their receipts.

| 100 machines, scale 1, datagrams and leases | On time | Informed | Packets/s: median, most |
|---|---|---|---|
| Open batches, and hubs spared | 98.9% | 79% | 6,400, 9,400 |
| And one batch on its way (both af252b4) | 99.54% | 88% | 5,600, 9,300 |
| And one follower fed in groups, with 2.5 ms of patience (e0db18f) | 99.81-99.96% | 94.6-98.8% | 4,000, 6,600 |
| The same with 4 ms | 99.52% | 94% | 4,000, 6,300 |
| The same with `reserve = "10ms"` | 99.71% | 92% | 4,000, 6,600 |
| The same with logs in memory | 99.95% | 98.4% | 4,000, 6,200 |

Patience now follows the usual wait, since a round trip over 2.5 ms switched the saving off. That was not measured by itself.

Spacing for every link to a bulk shard would have slowed any federation that waits `forever`. So only a shard with more than 8 links is spared, and by their number.

The simulator took the time of a batch's write for the time of its steps, and failed as soon as batches stayed open. Widening its limit to 25 ms would have blinded it. It now compares the
log with when each federate's code was seen to run. The first spacing, 20 ms, fell on a test's maxwait of 20 ms and cost that timeout a little. Round numbers will often meet like that, hence 25.

## What is left

- **The network.** A ring of bare UDP senders on the 100 machines, 4,000 packets a second each, had 34 silences over 20 ms in 20 s, the longest 115 ms, while the machines themselves ran on. Each such
  silence times out a zone, so 99.9% informed cannot be had there. We did not separate this share of the late decisions from our own.
- **Timeouts feed themselves.** One ends the lease, and the next batches wait for three disks. With 1 ms of delay the yard times out all the time, and the brakes' median lag goes from 8 to 19 ms.
- **A full core does not recover.** At scale 1 on 16 machines leaders miss two heartbeats, their followers start to replay, and elections never settle.
- **Sockets follow links.** A link's ends call all three copies of the other, so billing's hubs hold 275 sockets on 100 machines, against a median of 117.

## 500 machines

A start of 1,000 was refused, so 500 ran once at scale 1 and once at scale 5, with no time for a second try.

- At scale 1 one machine, at 10,000 packets a second against a median of 2,800, was blamed for three quarters of the timeouts. The likely cause is a large zone spread over many small nodes. The planner
  packed such zones by events, and now [counts packets](placement.md#counting-packets).
- At scale 5 a node's share of the work is as on 100 machines, yet it took twice the processor time, and the median host was 76% busy against 46%. Slower hosts and the cost of constant timeouts are
  both possible. We did not find which.
- `stop`, on a core shared with a working node, had not finished after 41 s in the one run whose output was kept, and completed in neither. See [below](#a-stop-that-never-completed).

## 1,000 machines

They could be had on the third request, for one set of four runs (figures in `git show 5b338eb4:docs/performance.md`). For comparison, the old placement on 500 had been 98.6% on time and 80% informed at scale 1,
and 92.5% and 51% at scale 5.

What held: the median node at scale 10 cost what it does at scale 1 on 100 (3,200 packets a second against 3,000, and 78 MiB against 77), the planner's estimate of 3,100 and 5,500 packets was within 4%, and every stop completed.

- **A few nodes cause nearly all timeouts.** In the first run 86% were blamed on three nodes of the 1,000. One had never started. Its neighbour then led two nodes' work and the ledger, and was 84% busy with 14% of its time withheld.
  The third was 83% busy. At scale 1, 73% were blamed on one node that was 71% busy. Among 1,000 machines some are slow, and the plan does not know which.
- **The ledger is a hub that no placement removes.** It hears 5,840 accounts, which follow their tallies, and each of its copies held 800 or more sockets. It shares its node with work that has deadlines. Giving such a hub
  nodes of its own, or packing the accounts, are the next things to try. Neither was built, since the machines could not be had again to measure it.
- **With delay the yard times out all the time,** as it does on four machines: its median was 87 ms of its 100.

Three mistakes were ours, and the rehearsal on 100 showed none of them.

| Mistake | Effect |
|---|---|
| The first run started 80 s after its command was sent, and one machine got the command later than that. `init` rightly refused to join. | There is no calm run at scale 10. |
| The summaries were fetched 100 at a time, with an equal share of a size limit each. The planner puts the large zones on the first nodes, and eight of those were over it. | Their release times are lost. |
| The last run kept the drifting clocks of the one before. | Loss was not measured by itself. |

The delay was also still reaching machines for up to 9 s of the third run, and the loss for 3 s of the fourth.

## A stop that never completed

Runs on 500 machines, on 100 with loss and on 16 overloaded ones all ended without a completed stop. Reading the coordinator showed four causes. Which of them struck in which run is not known.

| Cause | Cure |
|---|---|
| It needed two looks at every shard with no change of leader anywhere between them. Among hundreds of machines some leader is always changing. | A shard's `activity` is now a hash of how far each federate has run, which a new leader shares. A shard between leaders delays only its own second look. |
| A leader that had not been asked anything counted as silent, so while the last were being called, the first had their other copies called and polled ten times a second. Every poll also went to all shards at once. | A leader is silent only while it owes an answer. 32 calls or 64 requests are under way at a time. |
| A tag was never proposed more than 2 s ahead, so a coordinator that needs longer for a sweep chased the clock. | The lead follows from how long the calls took. |
| The timeout of 10 s ran whether or not shards were working off a backlog. | It counts only time in which no shard came nearer, and not the time that the coordinator itself was held up. `up` keeps its fixed limit. |

Arrivals need not count as activity. If each shard is drained at both looks and ran no step between them, nothing was sent between them, and all that was sent before had been committed by its receiver.

That argument needs the second look to come from the true leader. A review found that it need not: one that is cut off from its copies answers for two election timeouts, while its successor takes
a slow sender's messages. In the simulator a stop was then complete with its tag not run. The second look now waits for a commit of its own, which costs each shard one small entry.

A tree of coordinators, or a tag that spreads along the links, would make a stop's time grow more slowly than the cluster. Both need new messages between nodes, and neither cures the first or last cause, so neither was built.

- Against 1,000 simulated nodes, where one request in 50 meets a new leader, the old coordinator was suspended after 60 s and the new one completes in 2.5 s.
- Scale 1 on 16 nodes that shared two busy cores: suspended after 11 s before, and complete after 42 s now. One run of each.
- 100 nodes with 1% loss, on six cores of a box with a load of over 100, and a stop at low priority: both were suspended. The new one had heard from no node at the end, which led to excusing its own delays.
  256 nodes on those cores swamped the box, and neither version finished. So real processes at that size are left to separate machines.

## Found only at size

- `stop` called every shard at once. With 1,000 nodes on one overloaded box it never got an answer in time; with 100 machines the first shards stood at the tag for 2 s while the last were being called. It now
  calls 32 at a time, and proposes after that (bcd560a).
- Grouping incidents was quadratic when all nodes stall together: 96 s for 1,000 summaries, and 0.5 s after 1ac3dfb.
- A wrong guess: hosts' timelines seemed 6 ms apart. The script had read each host's copies of its neighbours' shards as its own.
