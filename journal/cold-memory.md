# A worker that waits for memory

## The problem

With 3,000 vehicles the host is full, and the nodes' workers and logs took 46 to 65 µs of [a vehicle's tick](where-the-time-goes.md#with-lines). Earlier profiles had been flat, and huge pages, longer cycles and pinned threads had all seemed to gain nothing.

## How it was measured

Two runs of one build differed by a fifth, since the host was compiling. So a throwaway switch in shared memory changed the rule *within one run*, every 0.6 s, and the vehicles' own threads served as the control.
Unless it says otherwise, a figure is µs of processor time for a tick, with 450 vehicles on three nodes and eight cores, in calm, with logs in memory and syncs of 1 ms. A shard then has 150 vehicles, against 190 at full size.

## What a tick does, and its roofline

| For one tick of one vehicle | |
|---|---|
| Steps | About 8: two readings, two of the fusion, one of the zone and three of the guard. The heir makes them again. |
| Logged bytes | 535, on each of three copies |
| Entries | 275 a second in each shard, so one for 55 ticks |
| Wake-ups for an entry | About 4 of the leader, 4 of the followers, and 6 of the logs' threads |

At 0.1 µs for a step whose memory is at hand, and 0.4 for copying, encrypting and checking its bytes, a tick would take about 2 µs. Its share of eight unavoidable wake-ups at 15 µs is 2 more. That is an estimate, and it took 43:

| | Leaders | Followers | Logs |
|---|---|---|---|
| The engine and users' code | 6.6 | 3.3 | |
| Intake, subscribers, tables and scans of the entry | 6.2 | 2.4 | |
| The kernel | 3.8 | 2.5 | 5.2 |
| The rest: the loop, consensus, the network, the allocator and clocks | 6.4 | 3.6 | 2.0 |

Samples by instruction explain most of the difference. **A load that is made once in a tick and misses the cache costs about 0.2 µs**, which is main memory and a walk of the page tables. A shard is visited for 0.3 ms in every 5, and its code and data are gone by the next time.
Cycles of 2.5 ms made about half as many entries again and added 10 µs, so an entry costs about 1 ms in all.

## What each change gained

| Change | By itself |
|---|---|
| **Syncs no longer outrank the workers** on eight processors or more | 9% of *all* threads' time, the vehicles' too: 121.5 to 110.6 µs, as medians of nine turns each |
| **Only work that leaves the shard hurries an entry** | 275 entries a second became 215. The followers took 1.2 less, and the logs about a tenth less. |
| **The heir replays in runs** | 1.7 of the followers' 12.9 |
| **Huge pages** for a worker's heap | 7% of the workers, when a running node's whole heap was collapsed. The product makes only the first 30 MiB so, and that was not measured alone. |
| An input's later messages stay in the pool | Their copies had been 1.1 µs of the surge's profile. What replaces them is 0.2. |
| Ports, vacant seats, exports and released steps look nothing up in the plan | About 1 µs of the profile |
| The writer of release times wakes once in a turn, a log wakes the thread that slept last, and a run of frames reads the clock less | Not measured alone |

A trace of the scheduler found the first. Linux wakes a real-time thread on its last processor if it outranks what runs there, even while others are idle. So each of 5,000 wake-ups a second could evict a worker or a vehicle's thread, which went on elsewhere with cold caches. An equal looks for a free processor.
On few processors a sync must still come first, or it would wait for a whole run of the heir. Eight is a guess, and only eight was measured.

A zone's steps run 15 to 20 ms after their tags, since they wait for the slowest of its vehicles. That is near their latest start, so each made an entry, though the guards that read them get them without one.

An heir's run ends well before it may stand: it starts once the leader's promise is overdue by a quarter of the wait, and is sized to take another quarter.

Both builds ran at once on the same eight cores, with 270 vehicles each, before the last row. The workers took 34.2 µs against 41.7, and the logs 8.9 against 11.6. The gain from priorities is shared between the two there.

| In turn, on eight cores of a busy host | Before | After |
|---|---|---|
| The calm port on 4 nodes, cores | 4.60, 4.60 | 3.99, 3.68 |
| Free-running at scale 0.6 on 8 nodes, cores | 5.42, 4.98 | 4.45, 4.68 |
| 3.6 million messages a second with three copies: on time; cores | 79.4, 78.3%; 5.4, 5.6 | 97.2, 99.5%; 5.2, 5.3 |

### On 32 quiet cores

0dcfb357 and 0471b153 ran in turn, three times each, on fresh seeds. The later one also has cheaper vehicles, so the first row is not these changes' alone.

| | Before | After |
|---|---|---|
| 1,500 vehicles: decisions missed | 6,202, 1, 250 | 0, 0, 1 |
| Informed, % | 98.76, 99.97, 99.93 | 99.98, 99.96, 99.80 |
| Fail-safe stops | 1,939, 40, 453 | 5, 6, 16 |
| Cores of the nodes | 12.1, 11.7, 12.3 | 9.4, 9.7, 9.8 |
| The calm port on 4 nodes, cores | 4.28, 4.08, 4.21 | 3.71, 3.79, 3.84 |
| Free-running on 8 nodes, cores | 7.81, 8.13, 8.35 | 6.65, 7.15, 7.20 |

The aims for the last two, 3.0 and 5.0 cores, are not met.

## What failed

| Trial | Result |
|---|---|
| Take readings in only when a cycle begins, and not at each of its four wake-ups | The leaders took 1 µs less, but the other threads woke more often, and the sum was the same. It also needs another meaning for "heard", or a reading in the ring could be timed out. Not kept. |
| Cycles of 10 ms | 3 µs less, since pressing work still made entries. It would spend 5 ms of every decision's slack. Not kept. |

**Wrong guesses.** The cost of an entry looked like most of a leader's time, but with cycles twice as long a leader took only 7% less. And the earlier verdicts on huge pages were noise.

## A takeover of a large shard

With [fewer leaders](fewer-leaders.md#what-it-costs-a-takeover), a cut missed about 700 decisions. Samples of the new leader gave its time, in ms after the tag that was late:

| 5 | 21 | 26 | 28.5 | about 33 | 37 |
|---|---|---|---|---|---|
| The last entry is heard | The promise and the wait are over | It has won | The leader is made | The first parcels have come | The tick is committed |

The heir's wait allowed 6 ms for all that follows it, whatever the shard's size. It now allows 0.75 ms more for each thousand federates, so the port's heirs wait 8 ms in place of 11.

| The reference port on 8 nodes, with a leader cut off; three seeds in turn | Missed | Worst lag, ms |
|---|---|---|
| Before | 141, 791, 0 | 40.4, 43.1, 39.0 |
| After, with the changes above | 0, 0, 0 | 34.8, 29.6, 29.6 |

The price is that a stall of 13 to 16 ms now brings a takeover of such a shard. Making the leader during the vote would gain 2.5 ms without that, and was not built.

## Sealing

There is still [no single rule](grid.md). Work inside the shard no longer counts, and one special case for maxwaits went with it.
On separate machines the yard rode its latest starts, with a median of 89 to 104 ms of its 100, since a hop on the grid takes 5 or 10 ms there. Leaving later shards three hops in place of one helped in two of three pairs, but would on paper make every cycle of a free-running lidar pressing. So an export now leaves them a quarter of its latest start. **That rule was not run on separate machines.** On one host the yard's median stayed at 50 to 56 ms.

## A late run of large ticks

At 4.5 million messages a second on eight cores, a run was 0.7 s late and sent 969 bytes for a pipeline, against 802 when punctual. So [payloads are still logged twice](large-ticks.md#a-late-shard-stayed-late), probably because parcels that waited for a backlog are not paced. But a message then cost 1.48 µs against 1.53, so the run was late for want of cores, and not because it was late. Nothing was built.

## What is left

- With 750 vehicles on eight cores, which is the full size's share, one run was 94.9% on time, and all its misses were in the surge. The workers took 31 µs there, and the logs 6.
- Intake meets its misses one frame at a time, for about 2 µs. Fetching for the next frame would hide them.
- The vehicles' timekeepers outrank their threads too. As equals they made all threads 3% cheaper, but they must outrank them.
- Seed 5700448 of the simulator fails at 0dcfb357 too: a restarted shard with one copy calls its overruns capped, and the checker finds no cause. It is [an inherited hold](bug-inherited-hold-lasts-too-long.md).
- Each committed entry is scanned three times, for about 1 µs.

## What it costs a small federation

Four nodes at a hundredth of the port had a p99.9 of 7, 8 and 8 ms with all of these changes, against 4 ms in each of three runs before. No decision was missed. We guess that it is because only work that leaves a shard hurries an entry now, but did not trace it.
It has [since been traced](late-workers.md#a-slow-link-and-a-small-federation). We keep the changes, since that is a fifth of the deadline, and a vehicle's tick is a fifth cheaper.
