# A loop whose messages were always in flight stood still

**Found by** the simulator, at seed 817559 of a7a37e7, the only failure in 30,000. Two members stood for good from 15 ms on, before any fault, each "waiting for" its own output.

**Wrong guess.** The seed has a quota of 48 KiB and a long outage, so the fence was suspected. The history showed that the standstill came first.

**Cause.** A loop's bound moved only when the counts of messages sent and received agreed between its shards. That relied on the members stopping one stride past the bound, so that the links drain. A member whose maxwait is shorter than a report's round trip does not stop. If it also writes more often than that, the counts never agree. Each idle member's frontier then stays where it was: its readers time it out for ever, or wait for ever. It takes no fault, only a cycle over two shards with delays on its connections, a maxwait of 0 and a quick timer.

| Option | Verdict |
|---|---|
| Pass bounds on in the reports | Helps only while one direction is quiet. |
| Keep earlier reports, and match their counts | With traffic both ways there may be no moment with nothing in flight. |
| Fold the tags of unconfirmed messages into the report's `earliest` | No new field, but a quiet loop would need another round trip for each move. |
| Counts and frontiers for each channel | A report would grow with the loop's width. |
| Report a bound on the tags of the latest messages, for use when the counts differ | Taken. |

**Fix.** For each other shard, a report says that no message after the first `count` has a tag before `least`. If the receiver has reported at least `count`, whatever is in flight is bounded by `least`. Two such marks take turns, so the bound is at most two round trips old and takes constant room. A new leader knows no tags, and begins with the least of all. Messages that were sent after the sender's report need no count: by induction, their causes were already bounded. The counts are of a prefix, since a loop's channels never overtake.

**Cost.** A count and a tag for each shard in a report (protocol 3). No report is sent for them alone.

**Test.** `BusyLoop.StillPromisesTheSilenceOfAnIdleMember`. Without the fix its reader never left tag 0. The seed passes.
With the bound on tags left out, five of the nine `sequential_model` tests fail, so they guard its safety.

**A gap**, found by a model that tested this on real nodes: `fixa-slow-line-stalls-busy-loop`. I had seen that a third shard hears the receiver's count later than the sender does, and guessed that it would catch up between two marks. On a line of 40 ms it never did. So each shard now keeps the two marks for every exchange that it hears of, and uses the newest that the receiver's report has reached. `BusyLoop.DoesSoInAThirdShardThatHearsOneOfTheOthersLate` failed without that. The same tester's 49 random loops, with 196 faults, were all right.
