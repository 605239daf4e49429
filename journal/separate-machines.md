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

## Sockets at the ledger

At scale 10 the ledger's shard has 124 links. Each end calls all three copies of the other, with two sockets for each, so that makes about 750. Two cures were weighed, and neither was built.

| Cure | Why not |
|---|---|
| Pack the accounts into a few shards, as a tree | An account hears from up to three of the 150 tallies, drawn at random. With 30 such shards each would still hear from about 67 tallies, or 400 sockets. |
| Call one copy at a time, and close idle connections | A calm ledger would hold about 250. But at a start the leaders are not yet at home, so all copies would still be called, and the peak would stay. |

## The field port

One box of 32 cores carries 750 vehicles, so it cannot say whether anything but processor time stands in the way of 3,000. Forty nodes and forty hosts for the vehicles are about the least that have the cores and the packets for it.
