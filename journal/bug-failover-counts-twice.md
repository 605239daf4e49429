# A failover counted up to a second of work twice

**Found by** a model testing the guards from outside (`failover-counts-releases-twice`). 100 releases were counted as 153. The fixes below narrowed that to 100 or 101. [logged-totals.md](logged-totals.md) replaced them, and ended it.

**Cause.** A new leader feeds its sinks from the last logged place, which in a shard with no sink is the last snapshot. The same pass reports releases, timeouts, tardy messages and overruns.
So they were counted again, and the releases as late.

**Fix.** It leaves out of the counters the entries that it had heard to be committed. After a restart it has heard nothing, so it also leaves out those from before its process began.
Reports still get every release, since they take the first, and a killed node loses its last samples.

## What that left

Followers hear of a commit with the next entry or heartbeat, within 10 or 50 ms. A leader that dies just before a commit and one that dies just after it leave the same followers, and only the second has counted it.
So no successor can be right for both, and to tell followers sooner would only move the moment.

| Option | Verdict |
|---|---|
| Count nothing of earlier leaders' | It never doubles, but hides the work that a failover has really made late. Under repeated elections that may be most of it. |
| Log how far the counting has got | An idle shard would need an entry for that alone, and the last one is in the same doubt. |

**Cost.** Work that was in flight goes uncounted if its leader's process is restarted and leads again. So does a delivery that a leader had committed and not yet made when it died.

**Tests.** `Counting.*` in `tests/recovery/counted_once_test.cpp`. Both fail without the fix.

## A handover then counted too little

A model that tested the fix found `drain-leaves-releases-uncounted`: 15 to 101 releases were missing after 16 handovers. A leader that parts reports nothing more, but it commits all its entries before it hands over. So its successor knew them to be committed, and left them out.

A parting leader now ends its log with a `SinksDone` that has `places`, and the successor of such a log counts everything past that place. If the handover fails, the leader logs a plain `SinksDone`, so the log no longer ends so.

| Option | Verdict |
|---|---|
| Let the parted leader go on reporting | Its successor makes the deliveries, and could not tell them from repeats. |
| Always log the record | A node that leaves with no majority would wait for it. It is logged only if something is left to report. |
| A field that says "parting" | It changes the record's layout. Without it, a log that ends at a stop while a sink fails looks the same, and its last entries may be counted twice. |

It costs at most one small entry for each handover. `Counting.AHandoverCountsEverythingOnce` fails without it. The find's script now counts 25,695 of 25,695.
