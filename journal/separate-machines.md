# Separate machines, with commits first and heirs

## The questions

One box cannot answer these, since its nodes share a kernel, a clock and idle cores.

1. Is a one-core machine, on which a leader, an heir's replay and the syncs all compete, healthy at all? No run has been made since leases ended.
2. Do heirs stay quiet there in calm? An earlier design changed leaders 1,000 times a minute on 100 machines.
3. What grows with the cluster?

Sixteen machines answer the first two. One hundred are the least that can answer the third.

## Sixteen machines

Scale 0.16, calm, single runs of 19 s on one cluster within six minutes. Each machine has one core and its own disk, and a round trip takes up to 2 ms through a tunnel that runs on that core. All but the first row are 5dab9658, which had the first heirs.

| | On time | Informed | Takeovers |
|---|---|---|---|
| 2ca6df47, with no heirs | 97.89% | 90.6% | |
| With heirs, three runs | 99.89, 99.10, 99.96% | 99.5, 96.7, 99.8% | 36, 56, 21 |
| Free-running | 99.86% | 97.7% | 32 |
| No real-time priority | 99.82% | 99.7% | 16 |
| Logs in memory | 99.99% | 99.7% | 30 |

So none was healthy, and heirs made calm better and not worse. About half of the takeovers are a shard going home.

A node takes a third of its core, but the machine is 60-68% busy. In one profile the worker had 25% of the core, the tunnel 16%, and the syncs 14% with the kernel's threads for them. The engine and users' code together had 12%. So the cost is the 300 commits a second, each with three syncs and its packets.

A bare timer of the highest priority ran beside the nodes. On idle machines it was over 8 ms late 3 times in 160 machine-seconds. Under the port's load that was 24 times in 288, and 16 of those were on one machine, with up to 30 ms. The hosts also withheld up to 19% of a machine's time. Many takeovers are therefore no false alarms.

A free-running node's summary was 8 MB, against 60 kB for an aligned one. It holds the tag of each step on a budget's path.

## Sixteen again, with a later handback

An heir now keeps a shard for 20 s after a stall, and syncs overlap. These are single runs in this order, on another cluster and with other seeds. The build is that of 03cf1475 before its last rebase.

| | On time | Informed | Takeovers | Most time withheld from a machine |
|---|---|---|---|---|
| With heirs | 99.98% | 99.96% | 9 | 5% |
| 2ca6df47, with no heirs | 99.78% | 98.4% | | 5% |
| With heirs | 99.83% | 98.7% | 16 | 7% |
| With heirs, free-running | 97.22% | 92.4% | 37 | 17% |

The last column is of three machines that were looked at. Still no run is healthy, so 100 machines were not tried, nor were faults. The next step is fewer commits on a busy core.

## A hundred machines

The question is which machines miss, and why, once zones are as uneven as the full port's. The largest zone is then a node's whole work, which sixteen machines at scale 0.16 never see. Faults and loss have not been tried on separate machines with heirs either.

Scale 1, calm, 90c3fedf, single runs of 18 s in this order on one cluster.

| | On time | Informed | Takeovers | Commits a second: median, most |
|---|---|---|---|---|
| Default | 96.7% | 91.7% | 260 | 334, 899 |
| No real-time priority | 97.9% | 97.7% | 187 | 290, 882 |
| Logs in memory | 97.4% | 93.5% | 270 | 331, 827 |
| Default, with a profiler on three machines | 90.8% | 83.1% | | |

**The disks are not the limit, and neither are the events.** The machines that lead the largest zones were 95 to 100% busy, counting the time that their hosts withheld, and nearly all late decisions were theirs.
Such a leader has 20 to 50 links. Each parcel from another zone completes a guard or two and gets an entry of its own, so 100 ticks make 550 to 900 commits. Its worker woke 5,700 to 7,500 times a second, for 50 µs each. Its neighbours pay as well: one that led almost nothing was 57% busy.
An heir cannot help there, since it is as full as the leader. The shard goes back and forth.

## Fewer commits were not enough

With [entries that gather](cycle.md), the median leader made 265 commits a second and the busiest 726. One run on another cluster was 96.8% on time and 92.8% informed, with 306 takeovers. Most late decisions came from the node of the largest zone.

That node had one more job. The first shard decides stops and settings, so every worker calls its three copies, and the planner had put the most burdened node first. Those copies held 256 sockets against a median of 108. The ring now begins among nodes of middling burden.
The hub itself would have held over 2,000 sockets on 1,000 machines. [A tree of relays](hubs.md) has since removed it.

Three more changes were tried on a third cluster, with the new ring. The reports were lost, since the first machine's files were too large to fetch and we gave the cluster back before we looked. So the new ring's gain is not known, and only these figures are left, from single runs in this order.

| | Median machine busy | Shards taken up, with about 120 at the start |
|---|---|---|
| No further change | 57% | 416 |
| Every shard gathers, for twice as long | 52% | 320 |
| A worker wakes at most every 0.5 ms | 55% | 400 |
| Zones cut at 150,000 events a second | 63% | 505 |
| All three | 56% | 404 |
| No further change | 57% | 365 |

None was kept. In the one run whose logs were read, takeovers came in bunches just before the odd seconds of the wall clock, as [earlier stalls](small-machines.md#what-the-timings-showed) did every 2 s. That is the hosts' doing, but it tips over only machines that have little room.

These runs also crashed five nodes, all while they saw a stop through. And they showed that when a stop of `--stop-at` cannot complete, every node in the end calls every other, which has [since been bounded](hubs.md#everybody-became-a-coordinator).

## Sockets at the ledger

At scale 10 the ledger's shard has 124 links. Each end calls all three copies of the other, with two sockets for each, so that makes about 750. Two cures were weighed, and the second was [built later](hubs.md#links-called-all-three-copies).

| Cure | Why not |
|---|---|
| Pack the accounts into a few shards, as a tree | An account hears from up to three of the 150 tallies, drawn at random. With 30 such shards each would still hear from about 67 tallies, or 400 sockets. |
| Call one copy at a time, and close idle connections | A calm ledger would hold about 250. But at a start the leaders are not yet at home, so all copies would still be called, and the peak would stay. |

## The field port

One box of 32 cores carries 750 vehicles, so it cannot say whether anything but processor time stands in the way of 3,000. Forty nodes and forty hosts for the vehicles are about the least that have the cores and the packets for it.

The nodes had four cores each and the vehicles' hosts three. The kernel delayed round trips between the two groups to 4-6 ms, and dropped 1% each way. These are single runs of 14 s, with edee97ad.

| | On time at the vehicle | Informed | Ledger | The busiest node's packets a second |
|---|---|---|---|---|
| 1,500 vehicles, no surge | 76.5% | 0% | Exact | 54,000 |
| 3,000 vehicles, with the surge | 41.3% | 0% | Exact | 83,000 |

So all 3,000 connect, roam and are billed, at 2.1 million messages a second, and the median node takes 1.4 cores. But one zone lives in one shard, and the nodes of the largest zones drowned in packets. Their timeouts then reached nearly every other zone, probably through the yard's plans. Some hosts also withheld up to 44% of a machine's time.
One of the 80 processes of vehicles crashed at its end, which was not traced.

## A hundred machines, once more

The questions are what the lost reports would have told: whether fewer commits, fewer wake-ups or no heirs make calm healthy, and how much of the rest is the hosts' own stalls. The relays, faults and loss have not run on separate machines either.

These are single calm runs of 14 s at scale 1, with one seed on one cluster, in this order. All but the last four rows are d0627be5 with throw-away switches.

| | On time | Informed | p99.9, ms | Takeovers | A node's cores: median, most |
|---|---|---|---|---|---|
| No change, twice | 93.4, 94.5% | 87.4, 90.8% | 315, 466 | 254, 256 | 0.32, 0.54 |
| Work that ends in a shard may wait for the next tick | 96.4% | 93.0% | 190 | 196 | 0.29, 0.47 |
| No heirs | 95.6% | 88.7% | 114 | 30 | 0.31, 0.53 |
| At least 3 ms between entries | 97.7% | 95.3% | 216 | 159 | 0.30, 0.45 |
| Both waits, and a worker wakes at most every 0.5 ms | 99.4% | 98.4% | 78 | 131 | 0.27, 0.39 |
| The same with no heirs | 99.4% | 98.2% | 71 | 21 | 0.25, 0.44 |
| No change, with no real-time priority | 98.1% | 98.4% | 199 | 146 | 0.29, 0.44 |
| The kept rules, in another ring | 98.1% | 94.2% | 84 | 296 | 0.33, 0.46 |
| **The kept rules** | 98.4% | 95.5% | 134 | 275 | 0.33, 0.46 |
| That ring alone | 97.1% | 91.2% | 73 | 358 | 0.35, 0.49 |
| That ring and both waits | 99.4% | 98.2% | 69 | 173 | 0.28, 0.40 |

A third run with no change was lost, because its stop took 17 s and our script gave up. So a drift of the farm between the first row and the later ones is not ruled out.

Three rules were kept, and were measured only together.

- A shard leaves 0.25 ms between entries for each inbound link, up to 3.3 ms. A flat 3 ms would add to every takeover on eight nodes too, where it saves nothing.
- A slow commit no longer hurries work that ends in the shard. That had made more entries exactly when a host was short of time.
- News for a spaced link hurries no entry. Each tick's moves had made one, for a tally that hears of them only ten times a second.

Waiting for the next tick gains most, but takes 3 ms from [what a takeover needs](cost-of-a-commit.md#fewer-commits). The limit on wake-ups added nothing to the product of the two waits' savings.
In the other ring each busy node has two idle neighbours to itself, since a node between the two largest zones had been the busiest of all. It cost 10% more packets and a quarter more sockets, and showed no gain beside the kept rules. It is in the commit "Try a ring in which no node follows two busy shards".

One run of 60 s had both waits and no real-time priority, under 27 kills, pauses and partitions, of which the first few came before its start. It was 98.5% on time and 98.8% informed, and `verify` found no violation in 129 million messages. A calm run of that build then gave 97.6%, so the faults were lost in the noise.

## The hosts' own limit

A bare program with no product code ran on the same 100 machines for 14 s. It synced 16 KiB, exchanged datagrams of 2 kB with its two neighbours, and computed. A timer of the highest priority ran beside it.

| Syncs and packets a second, and computing | Median machine busy | The timer was over 8 ms late | Over 20 ms | Machines with a stall over 15 ms |
|---|---|---|---|---|
| None | | 9 times | 1 | 1 |
| 500, 3,000, 15% | 48% | 124 | 30 | 7 |
| 700, 5,000, 20% | 65% | 5,483 | 589 | 92 |

So a host withholds the core well before its machine looks full, probably because its own work for the syncs and packets counts against that core. The leaders of the largest zones are 65 to 80% busy. They meet six stalls of over 20 ms in such a run, on a path with 23 ms of slack, and their heirs are little better off.
On these hosts the port can be healthy only if no machine is over about half busy. It was, with leases. With commits first, no variant above came near that.

## A thousand machines

The hosts are the limit on 100, so 1,000 will not be healthy either. The question is whether anything else grows: whether they start, keep their promises under faults and loss, and stop, with under 300 sockets each. Only mocks have tried the relays and the stop at that size.

**A thousand could not be had, so the largest run was 500**, at scale 5 with 6446e383. That is 100,000 federates and 10.2 million messages a second. These are single calm runs of 20 s.

| | On time | Informed | Takeovers | A node's cores, sockets and packets a second: median | The most |
|---|---|---|---|---|---|
| Default | 73.8% | 53.5% | 3,251 | 0.44, 92, 3,400 | 0.63, 447, 5,700 |
| No real-time priority | 81.2% | 80.0% | 2,555 | 0.36, 90, 2,900 | 0.42, 377, 5,000 |

All 500 started within 0.4 s each and gave a summary, and `verify` found no violation in 235 million messages, twice. `status` took 3 to 5 s before the load began, and up to about 8 s after it.
The hosts were slower than the hundred: the same work took a third more of a core, and even an idle shard's commits took up to 50 ms. The largest zones fell over 10 s behind. In the first run six nodes passed 300 sockets, and five of those were among the relays.

**Neither run's stop completed**, so links were not compared end to end. Every shard stood at the tag, but the [coordinators](hubs.md) ran on the fullest hosts and gave their calls up for silent. The mocks had been slow to answer, but their caller had never been short of processor time.
Faults and loss were not tried at this size, since calm was so far from healthy.

## The field port, again

Vehicles and the edge have become cheaper since, and the largest zone is known to need more than four cores. The question is how many vehicles are now on time when they and the nodes have machines of their own.

There were 24 nodes of eight cores, and 40 hosts of three for the vehicles. The kernel delayed and dropped their packets as before. These are single runs of 14 s, with fe6341f3.

| | On time at the vehicle | Commands informed | Fail-safe stops | Takeovers | The busiest node: cores, packets a second |
|---|---|---|---|---|---|
| 750 vehicles | 93.0% | 69% | 9,205 | 41 | 1.2, 34,000 |
| 1,500 | 89.6% | 47% | 43,593 | 66 | 1.6, 51,000 |
| 3,000, no surge | 80.0% | 16% | 352,251 | 100 | 1.9, 96,000 |
| 3,000 | 76.4% | 11% | 301,234 | 113 | 1.8, 116,000 |

Each ledger was exact, with no violation. The report's informed share of decisions is a lower bound that takes one off for each uninformed command, and it was 0 in all four.
The full fleet went from 41% to 76%, on other machines. No node used a quarter of its cores, and even 750 vehicles, which one box carries, missed. In each run some host withheld 45 to 58% of a machine's time, and every packet passes through a tunnel in user space. So we suspect those, but ran no bare probe at these packet rates.

## A hundred slower machines, in three weathers

The question was how the finished runtime bears faults and loss at the full port's size. This cluster had the older processors of the five hundred. These are single runs of 14 to 36 s, in this order.

| Machines | Commit | | On time | Informed | Takeovers | The stop completed within about 40 s |
|---|---|---|---|---|---|---|
| 100 | 84ad4c2f | Calm | 67.2% | 41.6% | 631 | No |
| 16 | | Calm, scale 0.16 | 96.4% | 82.9% | 86 | Yes |
| 16 | | The same, free-running | 55.1% | 17.1% | 102 | Yes |
| 100 | | Ten kills, pauses and partitions | 66.7% | 39.2% | 622 | Yes |
| 100 | | 1 ms of delay, 1% loss, 5 ms of skew | 53.5% | 25.9% | 593 | No |
| 100 | 06eb26cb | Calm | 72.9% | 52.8% | 562 | No |
| 100 | 764908c5 | Calm | 69.1% | 45.5% | 494 | Yes, in 9 s |

No run had a violation. The first figure looked like a regression, so the commit with the rules that had given 98.4% ran here too. It gave 72.9%, and its median node took 0.43 cores in place of 0.33. So most of the fall is the hosts', or the other seed's. Single runs cannot say whether the last four points are ours.
Only the last run has the [paced stop](hubs.md).

## Five hundred again

The one question is whether the paced stop completes where the old one did not.

It did, about 9 s after its tag, in one calm run of 764908c5, and so the links were compared too, with no violation. But these were the quicker hosts, so the run does not show the same on the slow ones.
It was 90.3% on time and 83.1% informed, with 1,530 takeovers. The median node took 0.36 cores, 88 sockets and 3,300 packets a second. Two nodes passed 300 sockets, with up to 348, and two passed 6,000 packets, with up to 7,000.

## The field port, beside the bare probe

Vehicles have since got lines of their own and a flat core, and fewer nodes lead. None of that has left one box. The first question is whether 750 vehicles on 12 machines now miss no more than twice what the bare probe does there, and if not, in which stage they lose their time.
The second is the same for 3,000 on 40, where a zone has 200 vehicles. One box cannot answer either, since its packets cost almost nothing and its clocks agree.
The first runs left a third: how much is lost to the surge, to real-time priority, to heirs, and to leading on only half of the nodes.

Every machine had four cores. There were 8 nodes and 4 hosts for 750 vehicles, and 24 and 16 for 3,000. The network made a vehicle's round trip 4 to 6 ms, and lost 1% each way. Runs took 14 s, and chrony kept the clocks within about 1 ms.

| On time at the vehicles, %, in turn | The probe | Without the surge | With it |
|---|---|---|---|
| 750, 0dcfb357e | 98.9, 99.2, 94.8 | | 68.9, 94.5, 65.4 |
| 750, 292d40eb7, on other machines | 99.97, 99.4, 95.2 | 96.4, 90.9, 88.7 | 89.3, 82.0, 83.2 |
| 3,000, 292d40eb7 | 85.0, 93.4, 99.8 | 63.7, 72.0, 76.9 | 58.7, 52.6, 60.9 |

**The target is missed at both sizes.** By the medians, and without the surge, which the probe lacks, the port misses 15 and 4 times as much. The two rows for 750 had other seeds and hosts, so they show no gain. Late readings were not counted as the probe counts them.

We have no stamps for each stage. This is what the logs, the threads' times and the profiles show.

| Where | Evidence |
|---|---|
| The vehicles' hosts | With 187 vehicles the library took 55 to 70% of a core, where the probe took 32. The hosts withhold more from a busier machine. One that lost 1.7 of its 4 cores made readings late in every zone, and a run in which that happened had 7% misses while the yard had none. A real vehicle has its own computer. |
| The surge | In the best early run, 99% of the misses lay in the surges. A leader's packets went from 38,000 a second to 90,000. |
| Busy leaders are deposed | Each run with 3,000 had 45 to 89 takeovers, with no fault. In one with 750, two shards changed nodes six times in a second. |
| The yard | Its median lag was 86 to 98 ms of 100, since a hop on the grid takes 5 or 10 ms and is given 5.5. So it times out with no late vehicle. Without it, 78 to 96% of the seats' steps were informed at 750, and with it 34 to 66%. The report now has both figures. |
| The tunnel | It takes about a core of each machine, and its threads wait behind our real-time ones. |

These single runs of 750 with the surge were on a third cluster, whose hosts withheld up to 2.3 cores from changing machines. They rule out only a large gain. Replacing the three worst machines did not help, since others then became as bad.

| | On time, % | Informed, % |
|---|---|---|
| No change | 91.5 | 53 |
| No real-time priority on the nodes | 85.1 | 19 |
| All eight nodes lead | 74.6 | 29 |
| `threads = 2` | 91.7 | 60 |
| No heirs | 93.0 | 65 |

**Billing is one shard, and all 3,000 spools call its three nodes.** Those hold over 3,000 sockets, and turned calls away. The planner counts a spool as one message a second. In d6f3cc2b7 a seat's port counts for 150 events. Billing stayed in one shard, but its node led fewer zones. One run gave 60.1% beside 63.7%, so it was reverted.

**In four of seven runs with 3,000, 3 to 30 moves were unbilled after 10 s.** Nothing was billed twice or out of order. The vehicles concerned had no move billed at all. Of 13 that we looked at, nine began the run parked and first signed on 2 to 4 s into it, and four were on a host that lost half of its cores.
We guess that the spool's first handshake starves behind real-time threads, at one end or the other. The spools were gone before we could look. It was [traced later](returning-fleet.md#the-moves-that-were-billed-late).

Two earlier sets of runs with 3,000 were lost. In one, the kit threw the vehicles' figures away because the first host was late, which is mended. In the other we again destroyed the first host before seeing that its files had been too large to fetch.

## A hundred machines, beside the bare probe

Only a third of the nodes now lead, and commits are on a grid. The questions are whether 100 one-core machines are healthy with that, how far they are from a bare program of the same shape on the same hosts, and whether the yard should be left more of its slack.
Then, whether the busy leaders gain from one entry in 5 ms, and the yard from two shards of its own.
Last, the same hundred in three weathers.

The probe leads on every third node, as the planner does. Its lidars, zones, guards and yard wait for each other's commits, with about the port's maxwaits. It computes nothing, and logs 300 bytes for a machine's tick where the port logs 530.
It polls each millisecond and repairs nothing, so it is no true floor: the port's yard often beat it. Each column is a cluster, and each figure a run of 14 s.

| On time, %; informed, % | Slower hosts, 0dcfb357e | Quicker hosts, a little later | cf0bf85ac |
|---|---|---|---|
| The probe | 99.9, 98.1, 98.7; 92, 92, 92 | 98.6; 89 | 99.4, 99.5, 99.5; 92, 92, 94 |
| The port | 93.4, 94.8; 73, 78 | 98.4; 91 | **99.6, 99.1, 99.2; 95, 95, 97** |
| No real-time priority | 98.9, 98.2; 96, 95 | 99.2; 97 | |
| Exports hurry three hops before their latest start | 95.5, 95.3; 83, 82 | | |
| Both | 97.1, 94.6; 92, 88 | | |
| No heirs | 94.5; 75 | | |
| Work gathers for a whole 5 ms | | 98.1; 87 | |
| The yard in two shards of its own | | 98.1; 87 | |
| Those two together | | 98.4, 98.7; 87, 87 | |
| 15 kills, pauses and partitions in 36 s | | | 98.9; 93 |
| 1 ms of delay, 1% loss and 5 ms of skew: the probe | | | 98.4; 87 |
| The same: the port | | | 91.9; 67 |

So in calm the last cluster had 1.7 times the probe's misses, and fewer uninformed decisions. Faults added little, but with delay and loss the port missed five times as much. No run had a violation, or more than 233 sockets on a node in the last cluster.

On the slower hosts, the late decisions came from leaders that were 65 to 80% busy, and lost another 10 to 20% to their hosts. The probe's were 50% busy. Ours made 300 to 390 commits a second, and their worker took only 30% of the core. That fits a dozen leaders, and not one largest zone, so no zone was split.

**Wrong guesses.** Gathering for 5 ms was to halve the commits, but the busiest leader still made 400 a second, which is each slot and its whole ration. A yard in shards of its own was to hop at once, but its median rose from 70 to 84 ms, probably because a shard with 33 inbound links gathers too. Both were throw-away switches of a few lines.
No real-time priority was again the largest gain on one core. It stays an option, since it spares the tunnel, which a real host does not have.

A thousand machines were not tried. A hundred were near the probe only in calm, and starting a thousand might cost as much as all of these runs.

The clock check first gave errors of 5 ms, since all hosts asked at once and met each other's queue. With the questions spread over 1.5 s, it gave about 1 ms.

## The unbilled moves, and a fleet that calls at once

The questions are where the spools of the unbilled moves stand, and whether they still have them. One box has never shown it, so this takes the same 40 machines, with a trace of each spool's steps and each call.
The same runs show how long 3,000 vehicles take to connect and to return, which one box cannot, since they fill it. A later cluster asked whether the mended handshakes do better.

The answers are in [A fleet that returns](returning-fleet.md#the-moves-that-were-billed-late). The first cluster's traces were lost, because we gave it back before reading that they had been too large to fetch. That is the third time.

## Five hundred machines, beside the bare probe

A hundred were near the probe in calm. The question is whether anything grows from there to a thousand: the misses beside the probe's, a node's sockets and packets, and the time of `status`, `apply` and `stop`. Nine machines rehearsed the scripts first.

**We could not get more than 500 machines, so the thousand has still not run.** This is scale 5 at 8cce6f6ed: 100,000 federates and 10.2 million messages a second, on 83 cores. Runs took 14 s, in turn with the probe, on one seed. The first machine had eight cores, for the commands and the merge, and its node kept to one of them.

| Weather | | On time, % | Informed, % | The yard on time, % | Takeovers |
|---|---|---|---|---|---|
| Calm | The probe | 99.26, 99.08, 99.30 | 92.8, 93.1, 92.1 | 97.4, 97.0, 96.6 | |
| | The port | **99.14, 99.73, 99.68** | 96.6, 98.3, 97.9 | 98.9, 99.5, 99.5 | 193, 191, 203 |
| Ten kills, pauses and cuts in one run of 30 s | The port | 99.72 | 98.1 | 99.6 | 336 |
| 1 ms of delay, 1% loss and 5 ms of skew | The probe | 99.17, 99.20, 99.23 | 88.3, 88.2, 88.3 | 94.4, 94.8, 93.7 | |
| | The port | **95.07, 95.15, 94.54** | 79.6, 77.9, 78.0 | 86.2, 86.7, 88.0 | 447, 500, 551 |

Every stop completed, and `verify` found no violation in any run. The earlier design had 74 to 90% in calm here. In calm the port now misses less than the probe by the medians, and as little as on 100 machines. **With loss it misses six times as much**, which is about the five times of the 100.
The probe repairs nothing: a lost packet costs it a timeout, and the decision is still on time. The port sent 1.8 times the packets, took 103 cores and had more than twice the takeovers. Which of those makes its decisions late was not traced.
The faults fell on any node, and two in three lead nothing, so that run says little about takeovers.

| | Median node | The most | Nodes past the target |
|---|---|---|---|
| Sockets, in each weather | 76 to 84 | 292 to 394 | Up to 3 past 300 |
| Packets a second, in calm and under faults | 750 to 1,030 | 5,500 to 5,960 | None past 6,000 |
| The same with loss | 1,400 to 1,500 | 7,900 to 8,700 | 16 to 18 |

The three with most sockets each lead a shard of billing, with 36 to 62 inbound links, beside one with deadlines.

In one more calm run, `status` took 1.4, 0.7 and 0.7 s under load. An `apply` of one param to 15,000 guards took 6.8 s, and 6.2 s to undo. `stop` took 3.3 s. That run was 99.69% on time.
On nine machines the three took 0.07, 1.2 and 0.5 s. Planning this federation takes the command 1.7 s on the development host, with a flat profile, and the rest of `apply` was not traced.

## The field port, once more

The questions are how far 750 vehicles on 12 machines and 3,000 on 40 now are from the probe, and in which stage their late decisions lose the time.

The machines and the network were [as before](#the-field-port-beside-the-bare-probe), with 70acfc5f1 and three seeds. **This was a bad cluster**: its hosts withheld 3 to 8 of the 48 cores and 14 to 25 of the 160, with up to 2.5 from one machine.

| Vehicles | | On time at the vehicles, % | Informed, % | Released on time by the nodes, % | Takeovers |
|---|---|---|---|---|---|
| 750 | The probe | 88.8, 95.3, 99.7 | 95.4, 98.2, 99.8 | | |
| | Without the surge | 97.7, 98.1, 94.5 | 85, 90, 84 | 99.9, 99.6, 99.6 | 3, 10, 7 |
| | With it | 93.1, 92.8, 95.0 | 75, 57, 83 | 97.7, 99.3, 99.1 | 11, 6, 9 |
| 3,000 | The probe | 86.6, 93.0, 82.2 | 91.6, 93.6, 94.3 | | |
| | Without the surge | 89.1, 87.9, 94.5 | 61, 31, 66 | 98.7, 99.0, 98.8 | 35, 31, 34 |
| | With it | 89.0, 80.8, 84.9 | 44, 21, 48 | 98.2, 97.5, 95.4 | 35, 43, 61 |

By the medians the port misses less than twice what the probe does, at both sizes and even with the surge. **That says as much about the hosts as about the port.** Against the probe's figures on the earlier clusters, 750 vehicles would miss the target, and 3,000 would meet it only without the surge.
The port itself has gained: with the surge, 3,000 were 53 to 61% on time before, where the hosts withheld less. Far fewer of its decisions are informed than the probe's, which has no yard. Late readings were again not counted as the probe counts them.

`verify` found no violation. In the first run with 3,000 and no surge, 34 vehicles never got to work, and billing waited for three spools from its first second on. So no statement came, and the stop was suspended. One host had lost half of its cores and sent a sixth of what the others did, but that run had no trace.
The trial counted no problem for the missing statements, since a stop need not wait for them. It now does once they are 10 s overdue. In the second such run two moves were saved over 10 s late, both from a host that lost half of its cores.

### Where the time goes

One more run of each kind had throw-away stamps. Beside it, each vehicles' host timed 200 bare datagrams a second to the nodes. The cells are milliseconds after the tag, as the median and p99. A release's come from the report.

| | The vehicle sends its pose | A worker has it | The command is released | The vehicle has it | On time | Bare round trips over 20 ms |
|---|---|---|---|---|---|---|
| 750 | 2, 6 | 7, 20 | 14, 29 | 21, 45 | 98.3% | 1.9% |
| 750 with the surge | 1, 8 | 7, 32 | 18, 33 | 25, 53 | 95.5% | 4.3% |
| 3,000 | 2, 6 | 7, 32 | 19, 39 | 27, 59 | 95.7% | 3.0% |
| 3,000 with the surge | 2, 7 | 8, 147 | 21, 136 | 28, 160 | 82.5% | 8.0% |

- **The last hop makes most of the misses.** In the first three rows the nodes released 98.8 to 99.8% on time. The way back takes 7 ms at the median, where a bare datagram takes 3 to 4.
- Those misses follow the vehicle's host. With 750, the three hosts that lost little were 98.6 to 99.5% on time, and the one that lost 1.5 cores was 95 and 86%.
- **The largest part of a usual decision is between the worker and the release**: 7 to 13 ms, which has the wait for the zone's slowest reading and the commit. Those two were not told apart. It leaves 12 to 19 ms of slack.
- In the surge of 3,000 the readings queue on their way up: 6.6% reached a worker after the deadline. Bare datagrams had a p99 of 60 ms that way and 20 ms back, so some of that queue is in the tunnel at the nodes.
