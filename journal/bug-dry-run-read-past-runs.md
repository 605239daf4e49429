# A dry run beside running nodes read outside a vector

**Found by** the thread sanitizer, in `Change.ADryRunWorksWhileTheNodesDo` on a busy machine. It came with 1bc89a6f, and the plain tests had passed.

**Cause.** `change` now asks each log for its terms, to notice a [tried backup](bug-tried-backup-outvotes-two-disks.md). A reader that meets a write under way knows the open segment only by its sync mark, which has the last entry's term alone. `term_at` of an earlier entry stepped back from the start of that list.

**Fix.** `term_at` throws there, and a dry run of running nodes then does without that log's terms. At first it never asked, which failed a test that reads a stopped folder as if it ran. Guessing the mark's term for the whole segment could have made it refuse a sound disk. The real change reads logs that stand still, and checks as before.

**Cost.** Such a dry run may not foresee the refusal that rests on a stored commit.

**Test.** `Reading.GivesNoTermThatItHasNotSeen`.
