# Large states

## The problem

A round of snapshots saved each federate on the worker, in one call, and logged it as one record. With 60 MiB that held the thread for longer than an election timeout. The record was then copied,
checksummed and sent as one entry, ahead of live batches. The new leader loaded it, saved it again to compare, and was deposed in turn.

It was reproduced on real processes: 900 chains of sensor, guard and brake with a budget of 20 ms, and one unrelated chain through a large state, on three nodes for 15 s.

## Options

| | Why not |
|---|---|
| Save on another thread while only that federate waits | It would hold its tag for the length of the save, which P3 does not excuse, and every federate after it would time out. Its tardy handler could not run either. |
| Save a part at a time | The state changes between the parts. It would need a new module interface, or write protection of users' heaps. |
| `fork`, and save in the child | Copying the page tables stops every thread, and so does each first write afterwards. The child of a process with threads may not allocate. |
| Let the planner keep it away from deadlines | The planner cannot know a state's size, and the federate's own deadlines would still suffer. |
| **Save a second instance** | Chosen. A federate is deterministic, so the last snapshot and the log give its state at any entry. |

Only the last was built. It reuses the replayer that recovery uses, so it covers long queues and thinned entries with no code of its own. It costs the federate's reactions a second time, and memory.

## How it is logged

The snapshot is of a moment that has passed by the time its pieces are written. So a mark goes first, and a reader that wants the snapshot holds the entries after the mark until the last piece has come.
Two rules bound what it holds. The mark is written only once the side thread has caught up with the log as it stood at the start. And each commit carries as many bytes of pieces as of other records, but at least one piece.

Rounds list the federate as a straggler, whose last snapshot is the mark. So trimming, thinning and the choice of where recovery starts did not change.

A snapshot is worth taking when the log has grown by three times its size, since a recovery scans all of that, or after 10 s, since a recovery reruns its steps. A stop waits for one, so that `change` needs no old code.

## Results

One run each, on a shared 32-core machine with a load average of 30-60. Before is 141a082, after is 2328ca7, which also has the new scheduler. A run with no election has three changes of leader, at the start.

| State, and where the logs are | Changes of leader | Brakes on time | Lag p99.9 | Peak memory of all nodes |
|---|---|---|---|---|
| 16 MiB, disk | 15 to 3 | 94.7% to 100% | 591 to 2.8 ms | 906 to 515 MiB |
| 60 MiB, disk | 25 to 3 | 88.7% to 100% | 293 to 3.0 ms | 1,532 to 794 MiB |
| 60 MiB, memory | about 20 to 3 | 95.2% to 100% | 201 to 3.4 ms | 1,776 to 801 MiB |
| 60 MiB, memory, its node killed | 21 to 5 | 79.8% to 98.7% | 1,322 to 473 ms | 1,689 to 1,472 MiB |

The failover is not cured. The shard's gap was 500 ms, against 10 ms with a small state, because it leads only once every federate is loaded. Other shards on those threads missed nothing. A follower that replays all the time would end that.

## Wrong guesses

- That one save at the start, to learn an initial state's size, could run on the worker, since making the state had just taken as long. Together they caused five elections. Both now run on the side thread before the takeover.
- That the side thread could be handed entries in bulk without looking between them. A follower then went past a quarantine, and called old code that the log had shown to crash.
- That a takeover's replay took only its own quantum. It was sorted first, so the live quantum had run out before the shards that were on time began. Putting it last cut their misses in `tagwarden-sim --load kill`, seeds 1-6, from 2,152 to 124. Giving it only what they leave of their quantum was worse, at 304.

Those five elections also made the live check report a replaced commit. The segments showed that it was not one: two copies had been given an entry of term 3 in term 5, while the leader of term 4 had yet to write its own.
The check now counts a copy only while its ballot is in the term of its last entry.

## The other chores

Replay, rounds, the incident log and subscribers' reading now stop when their quantum is over. Subscribers that are behind read in the background, the nearest first. In turns they would all gain on the log too slowly ever to share a pass.

Three protocols asked another copy for entries: for a subscriber, for incidents and for a repair. They are one ranged read now, which differs only in what the answering copy leaves out.

Passes over all federates were sampled with `perf` in one shard of 20,000. The look for lasting holds took 0.4 ms, ten times a second, and a full status about 1.3 ms, once a second. Most of the latter was the review of owed work, which now
passes over a punctual federate after one line of memory. Neither is cut into quanta: a status is one answer about one moment.
