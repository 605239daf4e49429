# Where the time goes in the field port

**The question.** With 3,000 vehicles, 10 to 17% of brake decisions are on time. Are the machines busy, is it a tail, or do they wait for each other? This table comes before any choice of what to speed up.

**Method.** `./dev port --field --nodes 8 --for 12s`, with logs in memory and syncs of 1 ms, on 32 cores that ran nothing else. That is the full size, with nodes and vehicles on one host. A quarter of it, which is healthy, stands beside it to show what a decision costs when nothing is saturated.
Each cell has the range of three runs on fresh seeds. The host withheld 5 to 29 s of processor time from each pair of runs, which took 98 to 126 s. Stages come from a throwaway patch to f59e0f14, which stamps each reading and command to 0.1 ms. Threads' times come from `/proc` in three further runs of ce7914a6, with no patch, in the seconds after the surge.

| | 3,000 vehicles | 750 vehicles | The limit, and how it is counted |
|---|---|---|---|
| Decisions on time, in six runs | 10.0-16.7% | 100% | |
| A decision's age at the vehicle: typical | 50-107 ms | 11.3 ms | About 4 ms: one sync of 1 ms, and the radio's 2.5 ms. A guard need not wait for a reading of its own tag. |
| The slowest 1% | over 4.3-16.7 s | over 21.9-22.1 ms | |
| Cores in use | 32 of 32 | 12.2-13.5 | 4.9 for 3,000: a bare probe that only sends the datagrams, measured earlier. A model with the real tunnel and cipher took 6.8. |
| Processor time for a vehicle's tick | | 162-180 µs | 17 µs by that probe. 32 cores allow 107 µs at full size. |
| **Stages, in ms after the tag: half, 90%, 99%, the last** | the run with 13.8% on time | the worst of three | |
| The reading has left the vehicle | 1.3, 112, 208, 4,992 | 0.6, 1.0, 1.4, 4.9 | 0 |
| It is at the node's socket | 5.5, 120, 240, 5,797 | 3.8, 4.7, 6.8, 24.5 | 2.5 |
| The edge's thread has read it | 8.6, 152, 721, 2,854 | 4.4, 5.4, 7.5, 24.6 | |
| The worker has taken it in | 22, 197, 1,227, 2,862 | 4.5, 5.5, 7.6, 24.9 | |
| The command's entry is sealed | 15, 38, 129, 667 | 4.6, 8.7, 14.4, 21.3 | 0 |
| It is committed, and read for its subscribers | 68, 1,451, 3,756, over 6,300 | 6.4, 10.5, 16.2, 23.1 | 1 |
| The edge has sent it | 88, 1,472, 3,802, over 6,300 | 7.1, 11.4, 17.2, 24.2 | |
| It is at the vehicle's socket | 106, 1,487, 3,818, over 6,300 | 11.1, 15.7, 21.9, 33.4 | 3.5 |
| The vehicle has obeyed it | 107, 1,495, 4,293, 14,699 | 11.3, 16.0, 22.1, 33.4 | |
| **Up to the 90%, a command's mean ms** | | | |
| Waiting for inputs, computing and sealing | 21-28 | 4.4 | |
| Waiting for its commit, of which a typical sync is 1.1 | 103-480 | 1.8 | |
| Waiting for the edge's thread | 12-19 | 0.8 | |
| On its way, of which the radio is 2 to 3 | 13-17 | 3.9 | |
| **The host's cores** | | | |
| Computing in user code | 18.8-19.2 | 6.6-7.5 | |
| In the kernel, with its network interrupts | 12.7-13.0 | 4.4-4.9 | |
| Waiting for a disk | 0, since logs are in memory | 0 | |
| Idle | 0.1 at most | 17.7-19.0 | |
| Of those in use: vehicles; edges; workers; logs' threads | 16.5-17.0; 5.4-5.9; 6.7-7.0; 0.7-0.8 | 4.8-5.4; 2.2-2.5; 4.0-4.4; 0.9-1.0 | |
| Threads that could run and had no core, on average | 693-1,054 | 2.6-3.6 | |
| **Why the last tenth was last** | | | |
| Its mean ms before the seal; in the commit | 14-19; 1,913-3,653 | 10.7-10.8; 1.8-1.9 | |
| The share of it in the busiest or worst shard | 21-41% of 16 shards, another in each run | 44-45% of 8 shards, always the one with the largest zone | |
| The share of it in the surge, which is 37% of the time | 23-55% | 34-36% | |
| Takeovers, with no fault | 56-79 | 0 | |

The stages of 3,000 vehicles count only what arrived: 0.9 to 1.4 million of the 2.9 million commands in that time. A stamp wraps after 6.3 s, and the reading's first two stamps may be older than that, so those last figures are rough.

## What it says

**The machines are busy.** A tick needs 162 to 180 µs, ten times the limit, and the host has 107. So the first work is to give each less to do: the vehicle's library takes 40% of a tick, the workers 33% and the edge 18%.

**Once they are, the time goes into queues, and mostly into the commit.** Leaders still seal nine commands in ten within 36 to 61 ms, and a sync stays at 1.1 ms. But copies get no core to answer on, so leaders are deposed, and what they had sealed waits for seconds. No slower machine and no fault is needed, and the surge does not make the tail. That is a matter of how they coordinate under overload, and comes second.

**A healthy port's tail is more work in one place.** It is made before the seal, and nearly half of it in the shard with the largest zone. The commit and the radio are the same for the slowest tenth as for the rest, but for a millisecond.

**Wrong guess.** We expected the surge to own the healthy port's tail. It has only its share of the time.

No speed work was done with this table, since the known wrong answers came first.

## With lines

These are of 95e77211, after [lines](ticks.md), the [seat's core](seat-core.md), the [dense edge](dense-edge.md), [shedding](shedding.md) and [fewer leaders](fewer-leaders.md). Each cell has three runs of 12 s, on 32 cores that ran nothing else. Threads' times come from `/proc`.
The patch that stamps each stage no longer applies, so **the stages were not measured again**.

| | 3,000 vehicles | 1,500, calm | 1,500, in the surge | The limit |
|---|---|---|---|---|
| Decisions on time | 32.4-38.5% | 100, 99.999 and 95.0% of the whole run | | |
| A decision's age: typical; the slowest 0.1% | not taken; 32-45 s | 12.2-13.3 ms; 30-65 ms | | About 4 ms |
| Cores in use: nodes, vehicles | 16.8-17.5, 14.1-14.8 | 10.1-10.8, 7.1-7.7 | 12.9-14.2, 9.5-10.2 | 4.9 for 3,000 |
| µs for a vehicle's tick | | 115-123 | 150-163 | 17. The host has 107 at full size. |
| Of those: the vehicle | | 48-51 | 63-68 | 9 |
| The edge | | 19-20 | 24-27 | 8 with the next two |
| The workers | | 37-41 | 49-53 | |
| The logs' threads | | 8.5-8.8 | 12-13 | |
| Datagrams for a tick | | 2.42-2.45 | 3.3-3.4 | 2 |
| Threads that could run and had no core | | 7-10 | 11-30 | |
| Takeovers, with no fault | 66-97 at an earlier commit | 0, 0 and 3 | | 0 |
| Cores withheld by the host | | 0.15, 0.06 and 1.05 | 0.2, 0.4 and 1.5 | |

**The machines are still busy.** A calm tick fell from 162-180 µs to 115, and the design had estimated 56. The full size needs about 35 cores in calm and 45 in the surge. No part is near its estimate: the vehicle takes 48 for 19, and the nodes 67 for 37. The line itself is under 1 µs, and the kernel takes about 30 of the whole.

**The last are last because of the surge and the host together.** The run of 95% lost 73,000 of its 74,000 decisions between 4.5 and 7.3 s, in the surge, while the host withheld a core and a half. The busiest thread is 0.8 full then.

**Overload is gentler, but has a new tail.** Three times as many decisions are on time at full size, but the slowest take over 30 s where they took 4 to 17, and the stop ends as an outage, which it did not before. Real-time threads fill the host, and starve those that make connections. Favouring the latter by `nice` did not cure it.

| `--field --scale 0.5`, in turn where a row has two | On time, three runs | Cores: nodes, vehicles |
|---|---|---|
| The lane's window alone; the first lines, with 200 vehicles on a thread and a bug at takeovers | 53-87%; 11-40% | 14-17, 12-14; 18-19, 10-12 |
| f59e0f14; lines, with 100 on a thread, that bug mended, one thread for fail-safes, and shedding (2049d74d) | 17.6, 81.6, 88.2%; 93.3, 99.95, 100% | 14.0-15.6, 12.0-14.6; 10.2-11.1, 7.8-8.3 |

**Wrong guess.** We expected cheaper ticks to help at once. Their first build was worse than the old path at half size, even in a run with no steal.

**What stands in the way** is cost: a third must go in the surge. The largest parts are the vehicle's own code, the workers' steps with their heirs' replay, and the surge's extra datagram.

## With packed vehicles and cheaper workers

These are of 543223eb, after [a vehicle's tick was packed](dense-vehicles.md) and [the workers' changes](cold-memory.md). It ran in turn with e88b9261, three times each on fresh seeds, on 32 cores that ran nothing else. Both are ordinary builds, with no [profile](profile.md).
The command is `./dev port --field --nodes 8 --scale 0.5 --for 11s`, with logs in memory and syncs of 1 ms. Threads' times come from `/proc`, over 2.4 s of the surge and 3 s after it.

| 1,500 vehicles | e88b9261, calm | In the surge | 543223eb, calm | In the surge | The limit |
|---|---|---|---|---|---|
| On time, % of the whole run | 99.92, 99.72, 93.9 | | 100, 99.979, 100 | | |
| Informed, % | 99.3, 96.7, 79.9 | | 99.998, 99.78, 99.97 | | |
| Fail-safe stops | 1,157, 4,940, 20,329 | | 2, 346, 2 | | |
| A decision's age: typical; the slowest 0.1% | 13-16 ms; 38-883 ms | | 11.9-12.4 ms; 28-32 ms | | About 4 ms |
| Cores in use: nodes, vehicles | 10.4-15.5, 7.3-10.0 | 14.1-15.3, 9.8-10.5 | 8.1-8.4, 5.4-5.8 | 10.1-11.2, 7.1-7.9 | 4.9 for 3,000 |
| **µs for a vehicle's tick** | 118, 129, 170 | 163, 159, 172 | **90, 94, 94** | **115, 127, 116** | 17. The host has 107 at full size. |
| Of those: the vehicle | 49-66 | 65-70 | 36-38 | 47-53 | 9 |
| The edge | 19-29 | 26-29 | 17-18 | 21-24 | 8 with the next three |
| The workers | 39-52 | 52-57 | 30-32 | 38-42 | |
| The logs' threads | 8.7-14 | 12.5-14.7 | 3.7-5.0 | 6.5-7.2 | |
| The bulk workers and other threads | 2.1-8.5 | 2.1-2.2 | 2.1-2.2 | 2.2-2.5 | |
| Datagrams for a tick | 2.43-2.99 | 3.4-3.6 | 2.45-2.50 | 3.3-3.5 | 2 |
| The busiest thread's share of a core | 0.46-0.64 | 0.77-0.81 | 0.40-0.42 | 0.62-0.63 | |
| Threads that could run and had no core | 7-79 | 27-75 | 5-8 | 7-11 | |
| Takeovers, with no fault | 0, 0, 3 | | 0 | | 0 |
| Cores withheld by the host | 0.37, 1.19, 2.39 | 1.30, 1.15, 1.73 | 0.04, 0.41, 0.07 | 0.03, 1.04, 0.06 | |

**A tick is about a fifth cheaper.** The host withheld more from the old build, so the whole ranges flatter the new one. The old build's first run and the new one's second met about the same steal, and they give 118 against 94 µs in calm, and 163 against 127 in the surge. The table [before](#with-lines) agrees.
The logs' threads fell by about half, the vehicle and the workers by a fifth, and the edge by about a tenth. A calm tick is now 40% the vehicle's, 33% the workers' and 19% the edge's, and still over five times the limit.

**The last are still last because of the surge and the host together.** The one run with misses had its only lapse as the surge began, between 4.2 and 4.4 s. The host withheld a core during that surge.

**There are no fewer datagrams.** A ping's answer now rides with a command, which took [a smaller port](ticks.md#every-datagram-beyond-two) to 2.28 datagrams. The count here is the kernel's, of all datagrams sent, so it includes the nodes' own, and we did not divide it.

**What stands in the way** is still cost, and then overload. At these prices 3,000 vehicles would take 27 to 28 cores in calm and 34 to 38 in the surge, if a tick cost the same at that size. To leave a fifth of the host idle, a surging tick must fall by a quarter to a third, to 85 µs.
Once the host is full the port still collapses: 38fcbac7 was [9 to 33% on time](full-hosts.md#at-full-size) at full size, with much steal, and why it does not stop cleanly is not known.

The same passes ran these settings. Those of the old build met 14, 38 and 44 s of steal in about 150 s, and the new one's 3, 6 and 2 s. No run below met over 2 s, but for 19 s in the old build's second at scale 3.

| Worst of three: on time, %; informed, %; p99.9, ms. Then the range of cores | e88b9261 | 543223eb |
|---|---|---|
| 8 nodes on one real disk | 100; 100; 17. 4.3-4.5 | 100; **99.94; 21**. 3.7-3.9 |
| 4 nodes, `--scale 0.01 --unaligned` | 100; 100; 4. 0.74-0.79 | 100; 100; **8**. 0.66-**0.87** |
| 4 nodes, syncs of 5 ms | 100; 99.75; 24. 4.6-5.0 | 100; 99.97; 22. 4.0-4.4 |
| 1 node | 100; 100; 9. 1.3-1.7 | 100; 100; 9. 1.3-1.4 |
| 300 vehicles on 3 nodes that send 10 ms late | 98.3; 2.5; 46. 2.6-2.7 | 98.7; 2.6; 44. 2.2-2.4 |
| 4 nodes, `--scale 3` | 85.3; 73.3; 72. 15.4-19.5 | 100; 100; 15. 12.2-13.5 |
| 4 nodes, `--gateways 16 --unaligned` | 100; 100; 12. 4.6-5.0 | 100; 100; 11. 4.1-4.6 |
| 8 nodes, `--pinned` | 100; 100; 17. 8.3-8.5 | 100; 100; 17. 7.7-8.1 |
| 4 nodes, all killed for 3 s | 46.9; 49.0; 3,400. 4.0-4.3 | 54.1; 51.3; **3,500**. 3.5-3.8 |

Bold figures are worse than all of the old build's. Only the smallest port's tail was so in every run, with 7, 8 and 8 ms. It was not traced. Our guess is that work inside a shard no longer hurries an entry.

**Not measured:** a decision's stages, the threads' times at full size, the kernel's share, the ledger's delay, any run over 14 s, and the packages' build. No run here had `--verify`.

## At full size

These are of a59384d3, after [the collapse was traced](full-size.md). The command is `./dev port --field --nodes 8 --for 12s`, with logs in memory and syncs of 1 ms, on fresh seeds and 32 cores that ran nothing else.
There were two sittings. In the first, it ran in turn with 410dc3ca6 on a contended host. The second began on a quiet one. Steal is of the whole command, which takes 36 to 70 s at this size.

| 3,000 vehicles, on the quiet host | With the surge, three runs | Without it, one run | The limit |
|---|---|---|---|
| On time, % | **87.3, 99.2, 94.6** | 99.9992, which is all but 25 | |
| Informed, % | 65.5, 89.9, 77.8 | 99.906 | |
| The yard on time, % | 90.5, 100, 97.3 | 100 | |
| Fail-safe stops | 108,054, 30,599, 68,979 | 103 | |
| A decision's age: typical | 17.9, 15.5, 16.6 ms | 13.3 ms | About 4 ms |
| The slowest 1% | 85, 39, 74 ms | 25 ms | |
| The slowest 0.1% | 212, 88, 318 ms | 29 ms | |
| Cores in use: nodes, vehicles | 16.6-17.1, 11.1-11.8 | 15.3, 9.4 | 4.9 together |
| µs for a vehicle's tick, from those cores | 92-96 | 82 | 17. The host has 107. |
| Datagrams for a tick, at the vehicles | 2.60-2.66 | 2.38 | 2 |
| The one large lapse, in s of tags; the surge is from 4 to 7 | 4.0-8.6, 4.3-7.3, 4.1-7.7 | None has over 4 misses | |
| Misses outside that lapse | 27, 21, 48 | 25 | |
| Takeovers | 2, 1, 3 | 0 | 0 |
| Steal, s | 0.6, 0.4, 0.7 | 0.4 | |

The second run had `--verify`. It found no violation, and its 12 statements of 17,726 moves were exact.

Threads' times come from `/proc`, in one more run of each sitting. The sampler shares the host. **Neither run has a true calm**, since the quiet one's lapse lasted from 4.3 to 9.6 s, and the other's throughout.

| µs for a vehicle's tick | Quiet, in the surge | From 7.5 to 11.5 s | Contended, in the surge | From 7.5 to 11.5 s | The limit |
|---|---|---|---|---|---|
| All | 100 | 97 | 101 | 99 | 17 |
| The vehicles' client threads; their other threads | 38.8; 5.1 | 34.1; 5.4 | 35.2; 6.9 | 35.4; 7.3 | 9 |
| The edges | 16.6 | 16.5 | 15.6 | 16.3 | 8 with the next three |
| The workers | 32.7 | 32.2 | 37.8 | 34.2 | |
| The logs' threads | 5.2 | 5.3 | 3.8 | 4.1 | |
| The bulk workers and other threads | 1.6 | 3.0 | 1.3 | 1.7 | |
| The busiest thread's share of a core | 0.64 | 0.61 | 0.71 | 0.61 | |
| Threads that could run and had no core; the real-time ones | 337; 27 | 267; 14 | 645; 38 | 547; 37 | |
| Cores withheld by the host | 0.01 | 0.04 | 0.35 | 0.42 | |
| On time, % of the whole run | 85.4 | | 62.9 | | |

**The machines are busy, and no one thread is.** Calm takes 25 of the 32 cores, at nearly five times the limit. The surge takes all, so its 100 µs are what the host had, and not what the port wanted. The last decisions are last because of the surge: all but 21 to 48 of a quiet run's misses are in the lapse that it starts.

**The host decides how far it falls.** These are all the other runs of 12 s.

| | On time, % | Steal, s |
|---|---|---|
| 3,000 vehicles at 410dc3ca6 | 4.9, 17.0, 0 | 384, 185, 8 |
| At a59384d3, in turn with those | 17.9, 40.9, 72.3 | 260, 30, 13 |
| With `--verify`; without the surge | 20.7; 28.4 | 224; 202 |
| At 3d5efb6d1, on the development host, the last with `--verify` and an exact ledger | 95.5, 98.4, 92.2 | 16, 11, 9 |
| 1,500 vehicles at 410dc3ca6 | 82.2, 77.3, 100 | 56, 99, 2 |
| At a59384d3, in turn with those | 73.5, 99.13, 99.9998 | 106, 13, 0.4 |
| On the quiet host, with `--verify` and an exact ledger | 99.9999 | 0.4 |

No run of the old build at full size stopped cleanly, and their slowest 0.1% took 32 to 37 s. The new one's took 5.8 s at worst. Its two runs with over 220 s of steal did not stop cleanly either, and the verified one of those checked no statement.
With 1,500 and little steal, the old build took 9.9 + 6.7 cores, and the new one 8.7 + 5.6 in the same sitting.

**Wrong guess.** [One quiet run](full-size.md#where-that-leaves-it) had missed only 2 decisions, on 23.5 cores, and we hoped that the full size now fitted. None of these runs with the surge came near it, and they took 27 cores or more. We did not find out how much of that difference is the processors' and how much the seed's.

### Faults, changes and length

Each was run once, but for the outage. Chaos and growth ran at half size, since the full size misses with no fault at all.

| Setting | Steal, s | Result |
|---|---|---|
| 3,000 vehicles for five minutes | 60 | **It had not ended after 380 s**, and was killed, so there is no report. It held up to 46 GiB of files in memory. Whether it was behind, or still counting, is not known. |
| 3,000, `--changes --verify` for 24 s | 97 | Killed after 70 s, with no report. That limit may have been too short. |
| 3,000, every node down from 3 to 9 s of 28 | 3 | **45.4% on time, and the lapse lasted to the end.** Billing was still waiting for moves, and the stop was not clean. A first try of 33 s, with 28 s of steal, was killed after 90 s. |
| 1,500, `--chaos` for 120 s | 4 | 10,088 of 17.5 million missed, in 45 lapses. The largest had 4,139 in 0.22 s. There were 65 takeovers and 6,423 fail-safe stops. |
| 1,500, `--grow --verify` for 24 s | 4 | 25 of 3.2 million missed, 22 of them in 70 ms. The ledger was exact. **The command failed**, since the run ended before the carriers had been renewed. |
| 750, five copies on five nodes in three racks, two killed at once for 3 s, `--verify` | 0.2 | 7 of 594,000 missed, all within 20 ms. It was 98.8% informed, and the ledger was exact. |
| The same with no fault: five copies; three | 5; 3 | 5.9 cores of nodes; 4.4. The first missed 6,062, all but 2 in its first 0.2 s of timing, and the second none. |
| 750, `--surge 25` | 4 | The zones outside the surge were 83.7% on time. The one lapse was from 4.0 to 7.4 s. |

### The reference port

70acfc5f1, whose product is the same, ran in turn with 410dc3ca6. No run met over 0.4 s of steal.

| Worst of three: on time, %; informed, %; p99.9, ms. Then the range of cores | 410dc3ca6 | 70acfc5f1 |
|---|---|---|
| 4 nodes | 100; 100; 12. 3.6-4.0 | 100; **99.86; 29**. 3.5-**4.3** |
| 8 nodes, `--free-running` | 100; 99.85; 22. 6.68-7.13 | 100; 100; 11. 6.45-**7.19** |
| 8 nodes on one real disk | 98.7; 98.4; 56. 3.8-4.2 | 100; 99.92; 22. 3.8-4.2 |
| 4 nodes, `--scale 0.01 --unaligned` | 100; 100; 8. 0.8-1.1 | 100; 100; 8. 0.7-0.9 |
| 4 nodes, syncs of 5 ms | 100; 99.82; 24. 4.1-5.0 | 100; 99.97; 22. 4.3-4.4 |
| 4 nodes, all killed for 3 s | 46.8; 48.0; 3,500. 3.7-4.2 | 48.9; **45.8**; 3,500. 3.6-4.1 |
| 300 vehicles on 3 nodes that send 10 ms late | 98.1; 2.55; 46. 2.3-2.7 | 98.3; 2.55; 46. 2.1-2.2 |
| 4 nodes, `--gateways 16 --unaligned` | 99.6; 99.2; 76. 4.2-4.9 | 100; 100; 12. 4.2-4.3 |
| 8 nodes, a leader cut off for 2 s | 100; 99.94; 25. 3.6-4.0 | **99.997**; 99.97; 21. 3.7-3.8 |

Bold figures are worse than all of the old build's. Each is of one run in three, and none was traced. The cut cost 53 decisions in that run.

### What stands in the way

Cost does. With 1,500 vehicles a surging tick once took 1.2 to 1.35 times a calm one, so the full size would want 30 to 33 cores then. To leave a fifth of the host idle, about a fifth of that must go. The vehicles take 44% of a surging tick, the workers 33% and the edges 17%.
After that comes recovery: a lapse outlasts its surge by up to 2.6 s, and a fleet that has lost all its nodes is not back after 19 s.

**Not measured:** a decision's stages, threads' times in a true calm at this size, the kernel's share, the ledger's delay, chaos or a rolling upgrade at full size, a shortage of a fifth of the cores, the scattered shapes, the peers, and the packages' build. A few repairs came after a59384d3, and only the three runs of 3d5efb6d1 have those repairs.
