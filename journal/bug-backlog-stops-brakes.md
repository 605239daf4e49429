# One absent reader or waiting ledger stopped every brake of a shard

**[Allowances](allowances.md) now let the file choose for the reader, and the ledger's case is open. The fix below was [undone](#why-it-was-undone), with its tests.** Only the changes to `status` and `why` stay.

**Found by** a model testing under load from outside, as `absent-reader-stops-brakes`, and by one testing the fence, as `waiting-ledger-stops-remote-guard`.

**How it showed.** A lidar's scans piled up for a durable subscriber, or in a ledger's shard. At the limit of that disk the lidar's whole shard stood, so no guard in it decided, not even one with other sensors.
Reading the code showed a third case: at its quota, such a shard refused every client's messages, so all its guards went blind for one port's backlog.

**Cause.** The fence was one time for the whole shard. It did not ask whose messages fill the disk.

## The fix

The engine takes a pause for each federate. `Fillers` charges what waits to its writers: for subscribers, links and failing sinks, in the shard's own queues, and in a receiver that cannot hold its link.
The writers with least are left out, up to a 64th of what is stored. The others are held back at the old limit, and their readers time them out, as they would a quarantined one. Only such ports are refused at the quota.
The whole shard stands only when a quarter of the room that was left then remains. A receiver tells its senders which of the two limits it is at.

- A source that was held back catches up at the pace of overdue ticks, and the shard's horizon never goes back for it.
- A new leader has no charges. So near the limit it holds any source that is over 1 s behind the others, even before it knows whether there is a backlog.

| Tried or weighed | Verdict |
|---|---|
| Hold every writer that has a reader behind | A brake whose few bytes go to the same absent archive would stop. |
| Choose the smallest writers afresh at each review | Equal sensors would take turns at the allowance, and all grow. A filler stays one until half of its charge is taken. |
| Give fillers the usual lead of 1 s | Built. After a restart the lidar wrote 2 s more, which took the last room. They get a tenth of it. My first guess was that the new leader did not know of the backlog yet. That gap is closed too, but closing it did not make the test pass. |
| Let a seat expire while its port is spared | Built, and taken back. Its gateway may be stuck behind a refused message for another port. |
| One more maxwait when a filler goes on | A grace is for the whole shard, and would make the brakes late. |

## What cannot be fixed

A message for a durable subscriber is saved once it is logged, and must stay until it is acknowledged. A guard may act on a scan only if it is logged, or a replay would differ. So each scan that the guard sees takes room for as long as the subscriber is away.
A disk is finite. So the lidar stops, or saved messages go. The same holds for a brake whose own commands are what piles up. That is `absent-reader-blinds-brake`.

## What is left, and could be

Each entry keeps a header while any reader is behind, so the brakes that go on use up the rest in the end. In the first find that was under 1 MiB in 20 s, with about 10 MiB to use. Only a log that can leave out whole entries would end it.

A ledger that is out of disk holds back a lidar whose own node has room (`waiting-ledger-blinds-remote-guard`). I worked through holding that link all the same, with frontiers for its quiet channels, and did not build it.
The awaited client usually comes back with messages, which are then behind the whole backlog in the link's order. The ledger would have to take all that in before it could run anything, and its disk would fill for good.
That needs a position for each channel of a link. It would put the end off until the second disk is full.

## `status`

It said only that a shard was at its quota. `why` blamed the slowest reader even if that kept up, and told of a quota in a shard that had room. For an awaited client it blamed the quota that the client's silence had filled.
Both now name the readers that are far behind, the oldest waits and any quarantine, and `why` ends at the silent client.

## Tests

In `Fence.*`, those that use `BrakesBesideABacklog`, and `AShardWithDeadlinesRefusesOnlyThePortsThatFillIt`. `Why.*` and `VerdictTest.AShardAtItsQuotaSaysWhatItWaitsFor` have the words.
`FencedJoin` had relied on the whole shard pausing at the first limit. Its disk now goes to the last room at once, and its tests assert what they did. So does that of `SeatHolding.AShardAtItsQuotaExpiresNobodyWhomItRefuses`, which had relied on a bystander being refused.

## Cost

A shard with deadlines can fill a disk further: to 32 MiB and a 32nd of its store, where it left an eighth. Its other ports' messages go past the quota.
A held source's overdue ticks are tardy for readers that went on, unless its timer has `skip`. A held federate may time out a sender that was held with it. Meanwhile every overrun in the shard is put down to `capped`.
In protocol 5, the flag in an `Ack` for a receiver that is out of disk has a third value.

## Why it was undone

A model testing the fix from outside found two regressions.

| Find | Cause |
|---|---|
| A port whose frames passed through a relay to an absent subscriber was never refused. The shard stored 238 MiB for a quota of 16. | Only the last writer was charged. No federate is held at the quota, so the relay's input never queued, and its port was spared. |
| A shard that had reached the last room filled its disk when the reader came back, and was still jammed 24 s later. The code before the fix recovered. | Not traced. Perhaps the lidar went on before a trim had freed anything, and the full disk then committed no acknowledgement. |

A jam that outlasts its cause is worse than a pause that fires the fail-safes and ends with the reader's return. Two older tests had also been given smaller disks to keep them passing, and are now as they were.

Another attempt should follow a charge upstream through each output's triggers, keep the charges across a change of leader, and leave enough room for the recovery itself.
`Fence.APortIsRefusedWhenWhatItsRelayWritesPilesUp` guards against the first find. It was not run against the undone code.
