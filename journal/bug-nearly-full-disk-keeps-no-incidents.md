# A disk with under 64 MiB free kept no incident records, and nothing said so

**Found by** a model that tried the documented limits.

**How it showed.** With 60 MiB free, a few kilobytes of timeout records went with the replay window, while `status` told of no trouble with them.

**Cause.** The reserve for commits was 64 MiB, however small the records were.

**Fix.** A copy writes records while eight times their size is free, or 16 MiB. When it has one that it cannot write, `status` says so, and `status --copies` fails.

**What cannot be fixed.** Records come without end while inputs are late, and a disk is finite. At some point either records go, or the disk fills and nothing commits, which stops the brakes. Holding the log for them only fills it sooner.
So the known issue stays, for the last 16 MiB at most.

**Tests.** `KeptIncidents.AreKeptOnADiskThatIsFarSmallerThanTheirQuota` now leaves 4 MiB free, where it left 1 GiB and failed at 60 MiB. `ADiskThatIsTooFullForThemIsInTheStatusUntilThereIsRoom` has the report.

**Cost.** Records can take up to 48 MiB more of a nearly full disk, which brings the fence nearer if there is a backlog too.
