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

## Second attempt: realtime shards, on a quiet host

Setting `syncs_mark` for every shard in `log_options_for` closes the hole: `LastWrite` then passes with a realtime shard too, as did 734 neighbouring tests. It was measured on 32 cores that ran nothing else, with the whole port for 8 s.
Each cell has the range without the second sync, and then with it. A third pass over the first five rows met 2,059 s of steal, and failed with and without it, so it is left out. One of 40 s is left out of the last three rows.

| Four nodes, unless stated | Runs | Brakes on time, % | Informed, % | Median lag, ms | `yard` on time, % |
|---|---|---|---|---|---|
| Syncs of 1 ms | 2 | 100 in both | 100 in both | 6.2-7.2 became 9 | 100 in both |
| Syncs of 2 ms | 2 | 100 in both | 100 in both | 8.5-9.1 became 14 | 100 in both |
| Syncs of 3 ms | 2 | 100 in both | 100 became **89.85** | 11 became 21 | 100 became **65-67** |
| Syncs of 5 ms | 2 | 100 became **86-89** | 99.99 became 88-89 | 15 became 36.5 | 100 became 0 |
| One real disk | 5 | 100 became **90.8-100** | 100 became 86.5-100 | 7.0-8.6 became 9.2-18 | 100 became 76-100 |
| Syncs of 3 ms, and a `hop` of 7 ms | 2 | 100 in both | 100 became 99.94-99.97 | 9.5-10 became 21 | 84-100 became 0 |
| Eight nodes, 1 ms, one killed | 2 | 100 became 99.98-100 | 99.98 became 99.90-99.94 | 5.5 became 7.6 | 100 in both |
| Eight nodes, 1 ms, 750 vehicles | 2 | 100 in both | 99.9-100 became 100 | 11.5 became 12.5 | 100 in both |

On the real disk, brakes were late in two runs of five with the second sync, and in none without it. Only one of those five met the port's target.

| Tried or weighed | Verdict |
|---|---|
| Let the marks' syncs overlap, so that a commit never takes three | Built. With syncs of 3 ms, 91% were informed. On the real disk, 95% and 27% were on time. |
| Sync a note of the coming write beside it | A plain power loss under load would leave the same doubt on every disk, and halt the shard. |
| Write each group twice, with one sync | Both would be the last write, which is what the disk damages. |
| Wait for marks only while the third copy is behind | The two damaged disks could still go on without the third after the power loss. |

It was not kept. The second sync would make brakes late or blind on disks that the manual allows, and it would only report the loss, since both disks have lost the entry either way.

## Third attempt: report what cannot be told apart

Both attempts tried to tell damage from a tear. The wrong answer was the healthy `status`, and that needs no second sync: a log can tell either from no write at all.

A tail is not blank if the rest of its block is not zeros, a block cannot be read, or a later header checks. A write that ended exactly at a block's end left a recycled file's old bytes next, once in 512 writes. So each write now ends with at least one zero. That byte first made a segment outgrow its limit by a block, which `Lanes` caught.

| Who reports | Verdict |
|---|---|
| Each torn disk makes `status` unhealthy | Every plain power cut of one node would need an operator, though the other disks have all that was confirmed. The node only logs it. |
| The shard halts if two are torn | A power cut of a whole room under load would then stop the brakes, for a loss that no operator can undo. |
| `status` is unhealthy if two are torn, and the term's history ended there | Built in f4eccff5, from each copy's memory. A tester lost the write with a healthy `status` in two ways: beside a replaced disk, and when one node crashed again before anybody looked. |
| A copy that joins counts the torn and the empty disks that it has heard from | Taken. The tear is in the ballot until the copy joins, and the verdict until a `restart` or a vouch. It needs no terms, and no comparison in `status`. |

The report can be a false alarm, and says so. A node that restarts by itself after a federate's crash ends it too. One case is not seen: a segment's first write, in a recycled file, with every header in it damaged. Segments are staggered, so the other disk seldom begins one with the same entry.
