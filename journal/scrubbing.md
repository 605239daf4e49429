# Finding and mending decay

## The problem

Damage was found only when an entry was read. In a trial from outside, 1 of 36 spoiled logs was noticed, `status` called the rest healthy, and `history` later failed although two good copies were at hand.
The entries that lie unread for longest are a parked subscriber's backlog, which is also what must not be lost.

## Options

| | Verdict |
|---|---|
| Scrub, and keep the old repair: set the log aside and refill it | Not built. Looking for damage makes that repair dangerous. Two copies with a bad byte each, in history that nobody needs, would both empty themselves, and a shard with two empty disks halts. An only copy would halt for nothing. |
| Write the segment again as a thin file, with another copy's entries | Not built. It would take entries of any size. But a copy that lags may need records which the lender has thinned away, and it costs up to 32 MiB for one byte. |
| **Write one stretch again in place** | An index and a term name one entry, so another copy's bytes are the same. The stretch between two seek points, about 128 KiB, has known ends even if every record header in it is gone. |

What cannot be mended in place is trimmed if only the replay window wants it. Refilling is left for a bad header, a missing file, or a backlog that the copies have thinned differently.

The scrub goes from the newest entry to the oldest. Going the other way, a log that grows faster than it is scrubbed would only ever be checked where it is about to be trimmed.

## A wrong guess

The first version let two copies with unmendable damage take turns: the one on the lower node emptied itself first. Its test never ended. The other damaged copy was the leader, and could not read the entries
with which to refill the first, while it waited for that one to be current. Now a copy empties itself only if the others say that they are undamaged. Each knows of its own damage before it asks, so two cannot both get that answer, and
the rounds that the tie-break needed went too. Two such copies stay as they are, and `status` says so.

The simulator found two more stalls. A lender read a stretch from its start at every turn, and one that was larger than its read-ahead never came whole. And a copy would be emptied only if both others had joined,
but after a power cut they may be waiting for the very entry that it alone has and cannot read. It is enough that neither is empty.

`history` at first read round any copy that it could not read. The test for later formats caught that: a file from a newer release is not decay, and must be refused.
