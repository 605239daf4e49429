# A damaged last write passed for a torn one

**Found by** a model that tried [the manual's limits](documented-limits.md) on real nodes. Two nodes confirmed a message while the third was down. Both lost power, and both disks damaged that write. The message was gone, and `status` was healthy.

**Cause.** Only the mark tells such a write from a torn one, and a log with other copies never synced it.

**A second reading.** It is true that only a second durable write before the confirmation can tell the two apart. But that is a price, not a proof that no fix exists, and it had not been measured.

**First attempt: every log syncs its mark.** The port ran at scale 0.1 on four nodes, once for each cell, for 10 s. The host's load was over 200, so the medians say more than the shares.

| A sync takes | Brakes' median lag, ms | Brakes informed, % | `yard` median lag, ms | `yard` on time, % |
|---|---|---|---|---|
| 1 ms | 5.2 became 6.3 | 100 in both | 51 became 61 | 100 in both |
| 3 ms | 7.8 became 14.1 | 100 became 98.6 | 64 became 90 | 100 in both |
| 5 ms | 12.2 became 23 | 95.3 became 85.8 | 80 became 102 | 98.9 became 0 |

The manual allows syncs of 3 ms. So this would cost deadlines every day, to report a loss that takes three faults at once and that it cannot undo.

**Fix.** Every shard that is not `realtime` now syncs its mark before an entry counts, as an only copy does. The shard then waits, and `status` names the damaged entry. That sync runs beside later writes, where an only copy's used to hold them up.

**Tests.** `LastWrite.ThatIsDamagedOnBothDisksDoesNotPassForATornOne` fails without the fix. `OverlappingSyncsWithMarks` and a third variant of `LogModel` cover the order of the syncs. The simulator charges no time for the second sync.

**Cost.** A commit in a bulk, slow or Python shard takes two syncs, or up to three if it waits for the mark before. Those shards make up to twice as many syncs, also on a disk that they share with the brakes. That was not measured on a real disk.

**What remains.** Realtime shards with several copies are as before, and the known issue's test now uses one.
