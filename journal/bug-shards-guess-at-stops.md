# Each shard guessed whether a stop took place, and when it ended

Found by models that tested ordering and the operator's tools from outside. Closes `order-resume-half-picture`, `order-crash-in-stop-drops-ticks`, `operator-k15-pause-billed-after-frozen-node`,
`operator-k16-dead-only-copy-bills-pause`, `order-request-stop-lost-in-crash` and `operator-change-after-kill-future-stop`.

## How it showed

- After a clean stop, five nodes were started a second apart. About 20 bills of a `complete` federate had 1, 2 or 4 of its 5 meters.
- A node crashed during a stop and came back. It left out its ticks, the stop moved past them, and 1,100 bills lacked a meter.
- A node that was frozen at the end of a stop, or dead throughout, later billed the whole pause.
- A committed `request_stop()` vanished in a crash.
- `change` took a `stop --at 1h` that was only waiting for one that had happened, and time leapt an hour.

## Cause

The tag of a stop was agreed, and nothing else was. No log said that the stop had *happened*. Each shard inferred that from when its process had started, and ended the gap by its own clock.
That inference had been patched twice ([stops.md](stops.md)).

## Fix

One shard, the decider (`model/stop_plan.hpp`), keeps the record: a `Stops` note with the stop's number and whether it took place.

1. A coordinator proposes to the decider, and to the others only what that has committed. Under one number the tag only rises. A shard ignores a proposal with another number, and asks the decider.
2. Complete or suspended, the decider logs that the stop took place. Only then are nodes told to exit. If nobody tells them, the decider's node does.
3. Each worker tells the decider once that its process has started (`StopLine`). That ends a stop that took place, with one gap. No clock is compared.
4. A stop that has not taken place is called off, with an empty gap: after 3 s without a coordinator, or at once if the decider's own process is new.
5. No other shard ends a stop. It asks, and the answer follows a fresh commit. Answers to questions that left before the shard last learnt anything are dropped.
6. A leader that may have missed a whole stop logs that it is in doubt, so that its successor is too, and holds its timers until the answer.

| Option | Verdict |
|---|---|
| The first shard to resume sets the tag | Two can be first. |
| Give each stop a random id, and log a gap for one that is long past | The gap still differs by shard. |
| Compare the process's uptime with the age of the stop | A clock that is set back makes every start seem earlier than the stop, and the nodes would exit for ever. |
| Every new leader holds its timers until it has asked | A failover of 100 ms would wait for a second election. Only a start, or a second without an entry, raises the doubt. |
| All timers wait without limit | Brakes would hang on another shard. Those that feed no `complete` federate wait for half a second, or until 1.5 s after the start. The first try was 3 s, which kept a lone node idle for longer than it had been promised. |
| Timers that feed a `complete` federate run only under a lease from the decider | It would close the last hole below, but each outage of the decider would stop billing's sources. Not built. |
| Begin a late shard's gap at its furthest tag | A held feeder would run the pause because a neighbour had. But a replay loads all gaps first, and must still make the ticks that strayed. So the `Gap` lists those timers. |
| `up` never passes `--stopped-at` | With one copy and the decider's node dead, it would bill the pause, which it did not before. See [bug-stale-suspension.md](bug-stale-suspension.md). |

A wrong first thought was that a node which starts must wait out the coordinator's 3 s before it may end a stop. That would delay every start. A coordinator holds a start off only while it is telling the nodes to exit, for 1.5 s after its last word.

A node's own coordinator is given the stop's number. Without that, one that was started for a stop that a start had just ended would have made a new one.

A model that tested the first version found two mistakes in it. Timers with `skip` made up the ticks for which they had waited for the decider (`fix5-skip-makes-up-held-ticks`).
And the `--stopped-at` that `stop` printed was chosen before the nodes were told to exit, so over a slow line they ran past it (`fix5-stopped-at-advice-bills-half`). It is now read once they have all ended.
It also found that a request outlives a suspension that the decider missed, so that the next start stops at once (`fix5-start-stops-again-after-request`). That is meant, and the node now says so.

## Tests

`tests/recovery/decided_stop_test.cpp` has a case for each find. The simulator now has survivors, staggered starts, a second coordinator and coordinators that die, and `stop_check.cpp` holds every shard's gaps to the decider's.
On the old code, with the old faults, the comparison of gaps failed in 12 of the first 39 seeds.

## Cost

- Format 3 and protocol 3: the `Stops` note, `Gap::strays`, the node's `StopPlan`, two frames between workers and one request.
- A stop takes two more commits of one shard, and its default tag is 50 ms further ahead.
- Every worker calls the decider's nodes at its start.
- After a start, a timer that feeds a `complete` federate waits for the decider. With one copy, that is one particular node.

## What is left

A shard that keeps *running* while it is cut off from both the coordinator and the decider ticks through the pause, and warns when it learns of it. Nothing can tell it from a dead one, short of the lease above.
A shard that answers a suspended stop without ever halting is given only the coordinator's lead in which to exit.

## Why two kinds of stray ticks stayed

The last option below was later chosen: see [agreed-stops.md](agreed-stops.md).

They are `cut-off-shard-ticks-through-pause` and `early-node-ticks-through-pause`: a shard hears nobody, and its timers go on.

**No fix can keep both promises.** Take two runs in which a node hears neither the decider nor a coordinator. In one the others were stopped, and in the other they are only out of reach. The node has the same disk, clock and frames in both, so it does the same in both.
If it ticks, it strays in the first. If it waits, it stands in the second for as long as the partition, and so does each guard that it feeds. A tick that has reached a sink cannot be taken back.

| Attempt | Result |
|---|---|
| After a start, timers that feed a deadline wait for the decider too | Tried. Both meters of the second script then have the same 8 ticks. But `ATimerWithADeadlineGoesOnWithoutIt...` fails: a lone node's timer still stood at 0.2 s, 11 s after its start. Any restart during a partition would stop that node's devices. Undone. |
| The lease above, for running shards | It is that same wait, at each outage of the decider. A stop would also have to outwait each lease before it chose its tag. Not built. |
| The stop does not take place without every shard | Then one dead node would have every other shard make up the whole pause, which is the first bug in this file. |
