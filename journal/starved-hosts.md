# Starved hosts

## The problem

The [outside check](outside-check.md) sometimes never ended under the thread sanitizer, while its nodes burnt all the processor time that they could get. It usually takes a minute.
Confined to two shared cores it failed at the first try, after the fault that keeps a sender away. Giving the same processes eight shared cores did not bring them back: after another minute, shards were still three minutes behind
and half had no leader.

The first guess was tiny batches, each with its sync and its packets. It was wrong: the disk threads were idle, and one worker of each node was in `Replay::route`.

## Three causes, in a ring

1. **A tardy message was far dearer to replay than to deliver.** A leader hands it to its handler, and never queues it. Replay put it into the middle of the input's queue, by rotating up to 64 KiB byte by byte,
   and took it out again at the next record, its verdict. A federate that is behind has both a long queue and many tardy messages.
2. **A portion of replay was bounded only in bytes.** 128 KiB is thousands of such messages, and `status` said "its thread does not answer". That thread also sends the heartbeats of the node's other shards.
3. **The election timeout was fixed at 45 ms.** So those shards lost their leaders, their receivers timed out, and their successors had to replay the tardy messages that followed.

## What was done

A late message now waits beside the queue for its verdict, and goes in only if none comes. A portion of replay ends after 2 ms, though never inside an entry. With these two the ring is broken,
but on a starved host leaders still changed about once a second. Whoever leads has the most work, so it is the one that the scheduler puts aside, and an idle follower sees a silence.

| Option for the timeout | Verdict |
|---|---|
| A longer one for everybody | It gives up failover within 100 ms. |
| Double it at each election | A few real outages in a row would slow the next failover. |
| Lengthen it when a copy's own rounds are slow | The copy that calls the election is the idle one. |
| Twice the third longest silence of the last 10 s, counting only those that ended within four timeouts; 1 s at most | Built, as `Patience`. The others were only weighed. |

It took three tries to say what a silence is. Measured up to the next heartbeat, it was missed, since a leader that wakes first answers the vote request. Measured from any heartbeat or acknowledgement,
it counted a follower that had rightly turned to the next leader. The wait before leadership goes home stays at ten *usual* timeouts: with the longer one, a random-fault seed did not recover in time.

In the simulated group, pausing each leader for 120 ms a hundred times caused 100 elections, and now causes one at most. Twelve pauses of 300 ms leave failover as quick as it was.

## Figures

Three runs of the check under the thread sanitizer went side by side, each on four cores of a machine whose load average rose from 90 to 560. None finished. The last had the first of those tries.

| | Faults of 15 reached before a wait of 120 s ran out | Leaders lost in 390 s |
|---|---|---|
| Before | 4 | 250 |
| Replay mended | 10 | 756 |
| And `Patience` | 13 | 60 |

With both in place it passed 8 runs of 8 under the thread sanitizer, on 14 to 16 cores that were shared with other work. At load averages of 25 to 70 three runs took 75 to 81 s, and at 60 to 105
five took 116 to 268 s. The limit is 600 s.

## What is still weak

Safety never depended on the timeout. But for 10 s after such hiccups, a leader that really falls silent is replaced later. One whose process dies is not, since its connections close.
A single entry is still replayed in one piece, and a bulk shard that catches up can put 25 ms of work into one.
