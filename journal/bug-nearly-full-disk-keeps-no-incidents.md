# A disk with under 64 MiB free kept no incident records, and nothing said so

**Found by** a model that tried the documented limits.

**How it showed.** With 60 MiB free, a few kilobytes of timeout records went with the replay window, while `status` told of no trouble with them.

**Cause.** The reserve for commits was 64 MiB, however small the records were.

**Fix.** A copy writes records while eight times their size is free, or 16 MiB. When it has one that it cannot write, `status` says so, and `status --copies` fails.

**What cannot be fixed.** Records come without end while inputs are late, and a disk is finite. At some point either records go, or the disk fills and nothing commits, which stops the brakes. Holding the log for them only fills it sooner.
So the known issue stays, for the last 16 MiB at most.

**Tests.** `KeptIncidents.AreKeptOnADiskThatIsFarSmallerThanTheirQuota` now leaves 4 MiB free, where it left 1 GiB and failed at 60 MiB. `ADiskThatIsTooFullForThemIsInTheStatusUntilThereIsRoom` has the report.

**Cost.** Records can take up to 48 MiB more of a nearly full disk, which brings the fence nearer if there is a backlog too.

## Recycling and counts

"Records must go" was right, but it was the newest that went, and with no trace. Now an incident log takes eight files of 128 KiB when it is made. On a crowded disk it stops growing, recycles its files, and counts the timeouts and tardy messages of each page that it evicts, for each input. The quota evicts by the same path.

| Choice | Why |
|---|---|
| 1 MiB is allotted, and not the quota | The quota is 256 MiB for each copy, and most logs stay empty. |
| Counts add up, and each page names the last page that has them | Counts for a stretch each would be added twice after a restart, since evicted pages stay until their segment goes. |
| A page is trimmed only once its counts are synced | A power cut in between would lose both. |
| Counts ride on a page only if that frees twice their size | With 20,000 late inputs they are larger than a page. |

What failed first: the allotment was in files of the least segment size. The simulator's are 8 KiB, so there were 128, the janitor kept only 64, and the log stuck at 425 KB. Pages of 128 KiB did not fit those files either, so a crowded log writes pages of 8 KiB.

`KeptIncidents.OnAFullDiskTheNewestAreKeptAndTheRestAreCounted` gives the log not one further byte through three power cuts, and compares its counts and records with a copy that had room. `ADiskThatIsTooFullForThemIsInTheStatusUntilThereIsRoom` now takes the allotment away too, since a crowded disk is no longer a failure.
