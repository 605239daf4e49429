# A flipped bit in a spool lost or repeated moves

**Found by** a model testing the spool from outside (`spool-flipped-bit-loses-moves`). One bit in an index made `flush` succeed with eight moves unsent, or with one sent twice. Most other damage ended the spool as malformed.

**Cause.** Only a message's content had a checksum. Its number, its session, the index and the head had none.

**Fix.** [The new file](spool-ranges.md) has no index. Each row has a checksum over its own number, all but messages is kept twice, and a malformed file is rebuilt. That entry has the costs.

**Tests.** `DamagedSpool.*` and `SpoolOfFormat1.NeedsNoneOfItsIndexes`.

**Elsewhere.** A zeroed page costs only the moves in it, which are set aside. Damage that raises the format's number, or takes both copies of a record, has the file refused.

**The migration trusted the old counter.** A model that tested this fix from outside flipped one bit of `sqlite_sequence` in a file of format 1 (`fix6-migration-trusts-damaged-counter`). The migration copied the moves only up to that count, and replaced the file without a word. It now raises the count to the highest number that two of the table and its two indexes have, or, if no message is left, to what the sessions have bound. `SpoolOfFormat1.LosesNoMoveToADamagedCounter` shows it. A count that is too high cannot be told from pruned messages, and only skips numbers, as it did in format 1. That format's other columns still have no checksum.

We then flipped about 18,000 bits of such a file, one at a time. Two dropped unsent moves without a word: one hid the table of messages, and one gave two messages the same place in a session. Both now have the file refused and left as it is, which `SpoolOfFormat1.IsRefusedIfItsMovesCannotBeFoundOrPlaced` shows. A third gave a row its neighbour's number. That still costs a move, which is reported under the wrong number.
