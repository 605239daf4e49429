# A change let a `complete` federate miss charges, or act on half a tag

**Found by** a model testing the operator's tools from outside (`operator-change-makes-complete-miss-charges`, `operator-new-complete-federate-half-picture`).

A truck that tags its own charges was out of touch during a change, and then sent five from before the stop. The `complete` ledger got all five as tardy, in two ways: its biller now wrote on each charge
and not hourly, or the ledger itself had had a maxwait. And a new `complete` invoicer saw a late charge without the rebate that had been saved for the same tag before the change.

## Cause

The guard listed the risky edits, a new connection and a shorter delay, and trusted the rest. A promise of silence also rests on the sender's reactions, on its end of stream, and on the receiver having always waited.
A new federate had a floor of zero, so it had passed nothing, although it lacks all that was sent before.

## Fix

The guard lists what is safe. A way from a laggard is old only if each federate on it was guarded before and has the same type and end of stream, and each connection is the same and no shorter.
A federate that is new or newly guarded has passed the stop.

| Option | Verdict |
|---|---|
| Add the three cases to the list | Misses a retyped sender, and one that had ended and starts afresh. |
| Refuse a new federate only if it has several inputs | Misses one with a single input that feeds another that has several. |
| Give a new federate a floor at the stop | The laggard's charges would then be tardy at a `complete` federate. |
| Refuse whenever there is a laggard | One parked truck would forbid every change. |

**Cost.** More changes wait for a laggard to promise progress beyond the stop. One that never could time out is treated as if it might have.

**Tests.** The first three of `tests/change/laggards_test.cpp`, which failed before.

## A new connection with a delay

Closes `new-delayed-input-halves-picture`. Found by a model testing the operator's tools from outside.

**How it showed.** A `complete` biller got a third meter with `after = "1s"`. For a second after the stop, its bills lacked that meter.

**Cause.** A new connection starts empty, and lacks what was sent in the last `after` before the stop.

**Fix.** For a `complete` federate or an ancestor of one, that is listed as a loss, unless the sender is new or made no step in that time. `--drop-messages` accepts it, and may now name a new federate.

| Option | Verdict |
|---|---|
| Copy another receiver's queue | There may be none with so long a delay, and nothing says that it is whole: it may itself be new. |
| Read the messages from the log | It has only those that left their shard, and only for the replay window. |
| An obstacle, with no way to accept it | No such connection could ever be added to a busy sender. |

**Test.** `Laggards.WhatANewDelayedConnectionLacks...`.

**Cost.** A port, or a sender whose steps wrote nothing, is taken to have sent. The loss has no count.

**Left.** A longer delay on an old connection leaves a stretch with no messages too. Its receiver has had each of them, so that is no loss.
