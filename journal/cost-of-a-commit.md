# The cost of a commit, and of an event

## The problem

[Heirs](heir.md#what-the-cores-buy), threads for followers and overlapping syncs had raised the nodes' cores by 10 to 51%. The calm port took 4.9 cores against a target of 3.3, and with pinned sensors it took 15.

The machine has no counters of cycles or instructions, so these figures are samples of the processor's clock and the scheduler's counts. Logs are in memory, with syncs of 1 ms. Unless a table says otherwise, the host was busy, and two builds ran once at the same moment.

| At 541f04e3 | Calm, 4 nodes | Scale 0.01 | Pinned, 8 nodes | Free-running, 8 nodes |
|---|---|---|---|---|
| Cores | 4.8 | 0.9 | 11.7 | 9.7 |
| Entries a second, in a shard with deadlines | 540 | 100 to 360 | 730 | 250 |
| Wake-ups a second | 33,000 | 11,000 | 140,000 | 40,000 |

**A commit costs about 0.8 ms of processor time, however small it is.** It wakes about 14 threads: each of three disk threads twice, each follower twice, the leader three times, and a receiver.
On this virtual machine the kernel takes about 25 µs for each, and the woken thread as much again, since its caches are cold. Half of the disk threads' wake-ups are the rehearsed sync's sleep, as a real sync's would be.

That makes 1.7 cores of the calm port. Its leaders' events take 1.1, the heirs' replay 0.6, billing 0.3, and encrypting, copying and storing three times 174 MB/s takes 0.85.
Its brakes' longest path needs three entries in each tick, or two if the last may wait for the next tick's first. So with events at today's price the floor is 4.1 or 3.7 cores, and 3.3 also needs cheaper events.

## Fewer commits

A trace of each entry showed two causes. With shared ticks, two large entries carried a tick, and three or four small ones carried a yard stage or a few brakes that read another zone. The [cycle](cycle.md) gathered only where there were many different tags.
With vehicles, some step in nearly every batch had about 6 ms of slack. The rule that sealed at once when a wait would take over a quarter of the slack then made 750 entries a second.

| Option | Verdict |
|---|---|
| Gather wherever entries overlap | Rejected on paper. A few clients that await their answers overlap too, and would get a quarter of their throughput. |
| Spend a share of all slack, in any shard with many ticks | Rejected on paper. With syncs of 5 ms the yard would use its slack up in its first stages, and time out in its last. |
| Sleep 0.2 ms after each turn, so that frames gather | Rejected on paper. At 5,000 frames a second, as many of those sleeps would find none as find two. |
| Wait until only the shard's least slack is left, which is what a takeover is timed for | Built in 2725b94b, and taken back in a37c4502. |
| **Spend half of the slack beyond that** | Kept. |

Whether a shard has many ticks now follows from its plan, counting those that other shards send it. A client's answer never waits for this rule, nor does work with no deadline.

The bolder rule made 215 entries a second. It was measured on an otherwise idle machine, with everything below, in three runs of 5 s in turn with 541f04e3. It also held dense ticks for a third of the least slack, and not a quarter.

| Cores; p99.9 in ms | 541f04e3 | The bolder rule |
|---|---|---|
| Calm | 4.69, 5.13, 4.80; 9-10 | 4.45, 3.83, 3.81; 14 |
| Scale 0.01 | 0.79, 0.89, 0.80; 3.5-3.8 | 0.79, 0.71, 0.63; 5.7-5.9 |
| Pinned | 15.0, 15.5, 14.7; 14-35 | 9.9, 9.4, 9.2; 14-15 |
| Free-running | 8.56, 9.53, 8.64; 11 | 8.76, 8.18, 7.97; 13 |
| 600 vehicles on bad radios, 8 nodes | 10.6, 10.3, 10.3; 36-46 | 7.2, 6.6, 6.1; 33-44 |
| Syncs of 5 ms: informed | 99.76, 99.89, 99.95% | 99.32, 99.86, 99.999% |
| Six cuts in 15 s on 8 nodes: worst lag | 42.5, 42.4, 45.2 ms | **48.9, 47.5, 47.2 ms** |

A real takeover needs more than the plan gives it, and the last row shows the wait added to it. Deadlines under faults come before cores, so both went back. At half the scale, eight cuts had shown no difference: 35 ms with either rule.

The rule that was kept was measured only on the busy host.

| Cores; p99.9 in ms | 541f04e3 | Kept |
|---|---|---|
| Calm, twice | 4.96, 5.06; 11.4, 10.1 | 4.34, 4.55; 10.5, 11.6 |
| Pinned, one run each in turn | 14.1; 14.2 | 9.7; 16.6 |
| Free-running, the same | 8.7; 12.3 | 8.5; 12.1 |

By its disk threads' wake-ups, the calm port then makes about 330 entries a second in each shard. The yard's median rose from 31 to 44 ms of its 100.
At scale 0.01 the brakes' p99.9 rose from 4 to about 7 ms, and the yard's median from 18 to 32.
The chain of twelve hops took 3.42 and 3.55 ms at the median, against 3.32 and 3.62. A lone client's median round trip was 1.26 ms against 1.23, as the mean of six pairs, with the client's own changes since.

That the reserve alone would protect a slow disk was a wrong guess. With syncs of 5 ms, fewer brakes were informed than at 541f04e3 in four pairs of four, by 0.1 to 0.6%.
Now nothing waits for a later entry while one has been on its way for over a hop, nor past a hop before its latest start. Four more pairs then had 99.74 to 99.96% informed, against 99.62 to 99.96%.

| Other change | Its gain by itself |
|---|---|
| Pressing work is sealed half way to its latest start, and not at once | With 300 vehicles, 385 entries a second in place of 750. |
| It is sealed 1 ms before its latest start, or a hop sooner if other shards wait | Not measured alone. The trace showed most of the remaining extra entries about 1 ms ahead of a cycle's own. |
| A leader's own sync wakes it only if a follower has answered | 9% fewer wake-ups of workers at scale 0.01, but no fewer cores, and a lone client took 0.04 ms longer. Built in 53b4bc75, and removed in d1e11fa6. |

The spacing behind uncommitted entries and the limit on hurried ones became one least spacing, and the count of ticks at run time is gone. With the new rule there are still seven reasons for a batch's time. Of the 18 constants, 16 are left.

## A vehicle's tick in the worker

The short record for a publish, with its session's number, had been written but was never called. So each frame logged its session's name. In the leader and again in the heir, it also searched three trees of strings, and took its name out of one and put it back.
A test now looks for the short record. A frame's ports, tenures and queues, and an entry's subscribers, are fetched together ahead of their use, and a receipt allocates nothing.

Comparing strings, those trees and the allocator had been about 0.75 of 6.2 cores of workers with 600 vehicles. Afterwards they were 0.05 of 1.5 with 210. The two runs side by side overloaded the host, so there is no better figure for this change alone.
A third of the worker is now the kernel, and no function of its own has over 2%.

## Events

| Free-running, scale 0.5 on 4 nodes, cores | Before | After |
|---|---|---|
| Followers' threads | 1.34 | 1.14 |
| The runtime's own code in those | 0.73 | 0.54 |
| Leaders' threads | 2.08 | 2.02 |

A replay had fetched ahead by guessing that steps come in the order of the federates. With a tag for each reading most guesses were wrong, and following their pointers cost as much as the misses that they were to save. It now reads the entry twice, and fetches what is really to come.
The same commit keeps no second index for a type's only action, reads a long number as one word, fetches ahead along the entry for sinks, and lets the sweep's scout regain its lead. Together those gained the leaders 3%, which is within the noise.

Other allocators with huge pages gained nothing. In two rounds the C library's took 4.68 and 4.20 cores, mimalloc 5.22 and 4.67, and jemalloc 5.22 and 4.73. Both missed more deadlines, and took 1.7 to 5.5 times the memory.

## The whole port, before and after

541f04e3 and 5b338eb4 ran in turn, three times each, on a contended host (`git show e1d237a1:docs/performance.md` has the table). Much else changed between them, so no figure belongs to one change.
By the medians, the later build takes 16% fewer cores on four calm nodes, and 38% fewer with pinned sensors. These settings were worse than the earlier range, and **in them the work is not shown to pay**:

| On time, % | 541f04e3 | 5b338eb4 |
|---|---|---|
| One real disk | 100, 100, 100 | 94.9, 96.6, 91.0 |
| Syncs of 5 ms | 100, 100, 100 | 100, 97.5, 95.4, on a tenth more cores |
| Free-running | 100, 100, 100 | 100, 96.7, 60.5, on a tenth more cores |
| A node cut off | 100, 100, 100 | 10.9, 98.5, 100 |
| A node 15 ms late | 100, 97.9, 99.6 | 94.1, 100, 100 |

The smallest port's p99.9 also rose from 4 ms to 5, 11 and 5.
The host withheld 169 s in the later build's first pass, which may explain that one. But it withheld only 5 and 10 s in the others, against 20 to 54 s for the earlier build.
On a quieter machine 5b338eb4 then missed nothing in three runs on the real disk. The earlier build and the other four settings did not run there, so a regression is neither shown nor ruled out.

## What is left

- No target for cores is met. Free-running leaders take about 0.6 µs of the runtime's own code for each step, and their profile is flat.
- A late shard with vehicles still makes about 770 entries a second, since each timeout is pressing.
- A follower wakes twice for each entry. Only a disk thread that answered by itself would spare the second.
- Billing takes 0.3 cores on four nodes and 0.7 on eight, for 50 small commits a second in each shard.
- Records are no smaller, except for that of a publish.

## Looking for those misses again

The two builds then ran in turn on another machine of 32 cores. The first two rows ran beside other work.

| On time, % | 541f04e3 | 3ba7285c |
|---|---|---|
| Syncs of 5 ms | 100, 100 | 100, 100 |
| Free-running, 8 nodes | 100, 100 | 100, 100 |
| 4 nodes on one disk | 97.7, 100, 100 | 99.88, 100, 100 |
| Syncs of 5 ms, with all nodes paused for 150 ms and then one for 80 ms | 95.3, 95.9 | 95.3, 95.7 |
| Free-running, with the same pauses | 96.6, 96.1 | **94.8, 95.2** |

So the misses in calm did not come back. But with free-running sensors a stall cost the later build 20 to 55% more decisions, in both pairs. That was [traced later](stalls.md).
