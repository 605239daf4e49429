# The grace after a pause was renewed without end, and was too long

Closes the find `order-pauses-put-timeouts-off`, and the part of an earlier known issue in which a new leader waited one more whole maxwait.

## How it showed

A model testing from outside stopped a node for 90 ms of every 100. A guard with a silent lidar and a maxwait of 30 ms made no decision for the whole 10 s. Its neighbour on the same thread was at most 187 ms late.

Apart from that, every takeover restarted the maxwait of all earlier tags. A guard with a maxwait of 1 s and a dead sender held them for up to 1 s more, though the failover took under 100 ms.

## The cause

`Waits::deadline` gave every tag from before the *latest* thaw half of that pause again. When the thread ran for less than that, the deadline fell in the next pause, which renewed it.
And neither grace asked whether there was anybody to wait for.

## The fix

`order::Grace` has the rule now.

- A tag gets a grace from two pauses at most: the last that ended before t + W, and the first that ended after.
- A grace lasts three hops, which is time to subscribe and be answered. It goes on while the input advances at least that often, up to the old bounds: one maxwait, and half the pause.
- After a takeover the three hops count from the first commit, since links are not served before, and nothing could leave either. A process gets 0.5 s to connect.
- A stop keeps its whole maxwait. The senders were stopped by the runtime, and start again one by one.

## Options

| Option | Verdict |
|---|---|
| No grace | Every failover would make tardy all that senders had saved meanwhile. |
| Count the grace in time that the thread ran | It ends too, but after three pauses in the case above, and after 30 if the thread runs for 1 ms. |
| Only the first pause after the tag | A stall of 1 ms would use it up just before the long one. |
| Only pauses that began before t + W | A thread that sleeps until that deadline cannot tell when within its sleep it was paused. |
| A whole maxwait for any sender whose link is up | The blind guard's lidar is often a silent client of a shard that is up. |

## Tests

`Grace.IsNotRenewedByEachPause` and `Grace.AddsNothingToAMaxwaitThatOutlastsATakeover` in tests/recovery fail on the old code. The other two hold what the grace is for.

## Cost

A sender that lost its leader in the same fault, or a client that takes over three hops to find the new leader, is now timed out for the tags that are past their maxwait. Its messages are tardy.
A tag whose maxwait ran out during the outage is still late by the outage and 12 ms, and is recorded as an overrun.
