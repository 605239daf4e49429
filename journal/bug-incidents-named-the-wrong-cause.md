# `incidents` blamed the network for slow disks, and listed one kill twice

**Found by** a model that watched the port under faults, and repeated as `slow-disks-called-network`.

## Slow disks

With syncs of 1 s, 478 of 491 tardy messages got the verdict `network`.

**Cause.** A message that is sent from the log, as an overtaken one is, says when it would have left. That was taken to be when its entry was sealed, so the commit counted as time on the wire.

**Fix.** A leader remembers how long its commits took, as a step function that is true to 1 ms or an eighth. Putting that into the log would have been exact, but earlier leaders' entries are not backdated anyway.

**Cost.** Up to 128 KiB for each shard that is led. Beyond 8,192 steps back, the old answer is given.

**Test.** `Verdicts.SlowDisksMakeALateSenderThoughItsMessagesAreOvertaken`.

## Two nodes at once

**Cause.** Outages are found for each node. Both were right to name the other, and each became an incident.

**Fix.** Outages of one kind that overlap, and of which one names the other, are one incident. Two nodes that share no shard are still two.

**Test.** `IncidentsOfCopies.TwoDeadNodesAreNamedAndTheLeadersThatTheyStoppedAreNot`, which no longer allows a node to be named twice.

## Not fixed: a reaction that sleeps is called `frozen`

A worker sees only that time passed while it used no CPU.

| Idea | Why it was not built |
|---|---|
| Count time lost inside a call as `busy` | A busy worker is inside a call for about half of all real pauses, which would lose their grace. |
| A voluntary context switch tells sleep | A signal's stop, a cgroup's freezer and a contended lock are voluntary too. It would also need the thread's time on the run queue, read at every poll. |
| The watchdog that ends overlong calls is frozen with the process, so what it sees blocked was asleep | It looks too seldom for a sleep of 15 ms. This is the most promising for long ones. |

The incident itself says `stalled`, which covers both.
