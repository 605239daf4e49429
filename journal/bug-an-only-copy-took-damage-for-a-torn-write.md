# An only copy took a damaged last write for a torn one

**Found by** reading the format, which listed it as a limit. It was never seen on real nodes.

**Cause.** The mark, and the second write of a save, were never synced. If a power cut took one and the last write or the first slot also decayed, a confirmed entry was dropped in silence, or an earlier ballot came back.

**Fix.** Every save syncs both slots. An only copy also syncs its mark before it commits; with other copies a lost last write is one old disk, which the restart rule covers.

At first only an only copy synced the second slot. Seed 1452 then brought back a save whose segments had since been trimmed. That had happened before too, but the log was set aside in silence.

**Cost.** An only copy makes two syncs for each commit, one after the other. A vote, a trim or a cut takes two syncs on any copy.

**Tests.** `Durability.AnOnlyCopyNeverTakes...` and `Durability.OneDamagedSlotNever...`.
