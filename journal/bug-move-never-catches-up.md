# A move of a busy log never caught up

**Found by** the simulator. Five of 4,000 fresh seeds with edits of the nodes failed with "not every copy went home": 2007700050, 2007701127, 2007701977, 2007702691 and 2007703324.

**Cause.** The leader sent a portion as soon as the next entry was not in memory. So each round trip carried one read of the disk, which in those seeds was a few entries, and the log grew faster than that. Real reads are 1 MiB or more, so it takes a much busier log or a slower line there.

**Fix.** The leader gathers a portion over as many reads as it takes, and sends it when it is full or has everything.

**A wrong guess.** The rule for when a new holder counts as level was suspected first. A trace of the portions showed sizes of 0.5 to 14 KB, with hundreds of entries still to go.

**Test.** `simulation.move_of_busy_log` runs the first seed, which fails without the fix. The other four pass too. Three scripted scenarios with one busy federate and slow disks passed without the fix, so none was kept. A later change to the simulator may make that seed another run.

**Cost.** Up to 1.25 MiB of memory for each shard that is filling a copy.
