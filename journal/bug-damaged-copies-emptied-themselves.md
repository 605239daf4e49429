# Damaged copies emptied themselves at a start

**Found by** a model testing disks from outside.

| Find | How it showed | Cause |
|---|---|---|
| `disk-damage-at-start` | One bad byte in each copy's newest segment, in different entries. All three set their logs aside, and 0 of 6 saved messages were left. | Opening a log answered any damage by setting it aside, before a peer had been heard. |
| `disk-bad-sector` | An unreadable sector halted a copy, at every start. | `EIO` was a plain error, and mending wrote part of a block through the cache, which must read it first. |
| `disk-mending-stalls-lenders` | One bad byte in a 30 MiB entry froze both sound nodes. | The damaged copy asked both every 20 ms, and each answer took longer than that to encode. |

## Fix

Only the mender gives a log up, and only when both peers say that they can refill it.

- Damage is now the exact records that cannot be read, not the stretch of 128 KiB around them. A reader finds the next sound header and goes on, so copies lend each other sound entries from between their holes.
- A log with peers opens with holes in its newest segment. That segment has no summary, so a lost header loses its term. Terms never fall, so it is known if both neighbours agree. If not, the log is *in doubt*: it only lends and borrows, and takes those entries only from a copy that holds the next sound position.
- A log that cannot be opened at all is stood in for by an empty one that is always in doubt, and leaves the disk alone.
- An unreadable block reads as zeros, which no checksum passes. Mending writes whole blocks with direct I/O.
- A leader that cannot mend an entry that a new copy needs could not give its log up either, until that copy was filled. It now hands over. A pinned shard cannot.
- One question is open at a time. Answers stop at 1 MiB or one entry, and a silent lender gets twice as long each time, up to 100 ms and what the damage would take at 1 MB/s. A fixed limit of 3 s made a small mend wait that long after a partition.

| Option | Verdict |
|---|---|
| Hold every damaged log back until it is mended | A byte that is bad on all copies, in history that nothing needs, would stop the shard. With known terms a hole is no worse than decay a moment after the start. |
| Take any unreadable tail for damage | A torn write can itself leave an unreadable sector. It is damage only if the mark shows so, or is unreadable too. |
| Rebuild a bad header | Its size decides where the records start, and the summary in it may be gone. Left. |

A model that tested this fix found `fix4-bad-header-and-new-disk-wedge`: a log that could not be opened and an empty disk waited for each other, and a vouch for the third no longer helped. A vouched copy's word that it can refill is now enough by itself.

## What is left

Two copies that each start with a bad header or a missing file wait, with their logs intact, for a vouch, even if only the replay window needs that segment. An only copy still refuses to start with damage in its newest segment.

## Cost

A copy that cannot open its log now waits for both peers before it is refilled; it had to hear from both anyway. The messages between menders changed.

## Tests

`Mending.*` spoils every eighth byte and every block of a small log, with five terms, and crashes before it is mended. `Decay.InEveryCopysNewestSegmentIsMendedAtAStart`, `Decay.ThatKeepsALogFromOpening...` and `Decay.IsAskedForOnlyOnce...` run whole shards.
