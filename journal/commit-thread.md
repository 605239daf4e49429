# A commit thread that only commits

## The problem

With four nodes on one disk, 71 to 99.5% of brake decisions were on time. A probe wrote the same bytes to twelve logs on those machines, and two of three had synced within 5 to 8 ms at p99.9.
So the disk was not the limit. Reading the thread that syncs a log's entries found three other things that it waited for:

| Work | Syncs on that thread | How often |
|---|---|---|
| Saving a trim | 2 | For each segment, so more than once a second in a busy log |
| Making a file when the spare was late | 1, and the file's creation | Mostly while a new log's segments are small |
| Saving a ballot or a cut | 2 | At each vote, start and change of places |

## Trims

A trim is now applied in memory, and saved in the tidy lane, which then retires its files. A crash before the save only undoes it.
Each state has a serial, so a trim that is saved late cannot undo a later ballot. The mark has a descriptor of its own, because Linux reports a failed sync once to each.

One trim still waits: the one that empties the log. The next segment names none before it, so the saved state has to say where the log starts.

## New files

A segment now grows past its size, by at most one largest segment, while its successor is being prepared.

## Ballots

| Option | Verdict |
|---|---|
| Save them on another thread | No gain. Entries of a new term must not reach the disk before that term, so they would wait all the same. |
| Count a vote after the first of two slots | One sync. But a power loss and one damaged slot could then leave an old ballot beside newer entries, which is not a state that any backup has. |
| Three slots: write two with one sync, while the third keeps the state before | Built in 54240c0b, and taken out again, since it [could bring back an old ballot](bug-old-ballot-came-back.md). |
| **Two slots, one after the other** | Two syncs, as before. Ballots and cuts are rare. |

## What each gains

Syncs that a commit can wait for, as the tests count them on the simulated disk:

| | Before | After |
|---|---|---|
| With a trim before it | 3 | 1 |
| With a late spare | 2 | 1 |

On an idle machine with one virtual disk, three rounds ran each build in turn, with one seed and the planner's short paths but no cycle. The later build also has the new default window and the smaller tags.
These are brake decisions missed, of 5.4 million with four nodes and 3 million with eight. A star marks a round in which the host held up the machine's processors.

| | Before | After |
|---|---|---|
| Four nodes, 20 s, window of 15 s | 406,662\*, 1,366, 34,474 | 39, 10, 293,146\* |
| The same, each build's default window | 371\*, 28, 6 | 439,429, 86, 0\* |
| Eight nodes, 12 s | 10,539\*, 136, 2,298 | 767, 2, 100,814\* |
| The probe's p99.9 on new space, ms | 2.0\*, 1.5, 2.6 | 1.8, 7.2, 4.7\* |
| The probe's p99.9 on reused space, ms | 1.4\*, 1.3, 1.4 | 1.5, 1.3, 5.8\* |

In calm rounds a log that was trimmed missed thousands before, and tens after. The earlier default of 60 s never trims in so short a run, and did as well as the later build.
So trims were a cost, as guessed, but reusing space early showed no gain on this disk. The ranges overlap, and the runs of a row were not at the same place in their rounds.
One calm run of the later build missed 8%, and so did one of a later comparison.

## The first trim

A new log's segments grow from 256 KiB to 32 MiB. Its first trim retired about 30 small files, which were too small to reuse and so were deleted. This file system discards freed blocks as it deletes.
The kernel's counters showed that in each of three runs of four nodes on one disk: 530 to 570 MB were discarded between the 12th and the 16th second, which kept the disk busy for 0.6 to 1.6 s.

| Option | Verdict |
|---|---|
| Delete slowly | The same stalls, spread out. |
| Begin with large segments | An idle log would take 64 MiB. |
| Reuse the oldest file, and grow it | Thirty files grow to full size, and then large ones must be deleted. |
| **Keep retired files up to a number of bytes, reuse the largest, and grow a small one only if there is no other** | Nothing was discarded in three runs. |

One of those runs also showed a cause outside the product. Something else wrote 1.2 GB in one second, probably the page cache with the build that had just ended. That would strike first runs alone.

Neither explains it all. With both causes removed and the machine to itself, the port was 99.36, 100 and 100% on time, while the probe's p99.9 was 1.7, 2.1 and 1.7 ms. The run that missed was again the first on a fresh machine.
What is left to suspect is the host's first use of each block or page. That was not traced, and no run of five minutes was made.

## Overlapping syncs

With syncs of 5 ms, exactly 89.85% of brake decisions were informed in every run. A log had one sync under way at a time, so an entry waited for that and then for its own: 9 ms for each of a yard chain's twelve hops.
The last stages timed out, their plans reached the zones marked as made without an input, and so did the one decision in ten that reads a new plan. With a `hop` of 11 ms nothing timed out, which confirmed it.

| Option | Verdict |
|---|---|
| Raise `hop` | All decisions are informed, but only 10% of plans are on time, and it takes a setting. `up --hop` is there for disks that are slower still. |
| A writing thread that hands each sync to a pool | Two more wake-ups for each commit. Not built. |
| io_uring | Many containers refuse it. Not built. |
| **The thread that wrote goes on to sync, and leaves the lane to another** | No wake-up is added. Threads are made only as syncs come to overlap. |

Four things keep it safe. Syncs count in the order of their writes. Each has a descriptor of its own, since Linux reports a failure once to each.
A record now says how many entries before it were unsynced, so a torn write before a whole one is no damage. Ballots, cuts and new segments wait until nothing is under way.
The copies of a shard would all begin a segment at the same entry, so each log cuts its first segment of each size short by another share. That put an incident log one file over its quota, which a test caught: its margin had been under one segment. Its segments are now half as large.

| Syncs of 5 ms | Before | After |
|---|---|---|
| Scale 0.1, one run on a busy machine: median of brakes, and of plans | 16.9 and 99 ms | 12.0 and 78 ms |
| The same: brakes informed, plans on time | 90.2%, 64% | 99.96%, 100% |
| Scale 1, beside two other benchmarks: brakes informed | 89.85% three times | 91.4, 34.5\* and 96.4% |
| The same: plans on time | 42 to 44% | 97.6, 50.2\* and 100% |
| The same: cores | 4.0 to 4.3 | 5.1, 5.4\* and 4.7 |

With the machine to itself, and with heirs, the later build had every brake decision and every plan on time in three runs. 99.96 to 99.99% of decisions were informed, on 4.8 to 5.0 cores.
Syncs of 10 ms were tried only in single small runs on a busy machine. With 150 vehicles every decision was on time, and 89% were informed, since twelve such syncs cannot fit the yard's 100 ms. With `--hop 13ms` all were informed.

The price is CPU on a slow disk, which no longer gathers entries into fewer syncs and acknowledgements. With syncs of 1 ms the cores were 4.2 to 4.3 before, and 4.5, 5.2\* and 4.2 after.

## Testing

The simulated disk can now run commits in the middle of another lane's sync, with a power loss after each operation. Five bugs were planted one at a time, and each was caught:
files retired before their trim was saved, a late trim over a later ballot, an emptying trim in the background, and a trim or a new file back on the commit thread.
