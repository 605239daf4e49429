# A spool dated moves by a wrong clock

**Found by** a model testing the clients from outside (`clients-slow-clock-spool-bills-old-tariff`). A vehicle's clock was 8 s behind, and the nodes were in reach. A move made 3 s after a new tariff had begun was billed at the old one, with no `first_tag` and no warning.

**Cause.** Until its first connection a spool has only the host's clock, and nothing corrected those readings once the federation's clock was known. `publish --spool` takes its lines before it connects, in every run.

**Fix.** Such a message also keeps the boot clock's reading, and the name of that clock. When it is sent in the same boot, its time is the federation's now, less its age.

| Option | Why not |
|---|---|
| Add the offset that the connection finds. | It is wrong if the clock was set in between, which is usual just after a boot. |
| Remember the last connection's offset. | The same, and for longer. |
| Correct them in memory only. | The command's next run sends what an offline run took. |
| Give every message the 16 bytes. | It was built first. `SpoolOfFormat1.NeedsNoRoomForACopy` failed, since the migration then needs more room. The reading is optional now. |

**Test.** `Spool.MovesBeforeTheFirstConnectionOfABoot...`, with a clock behind, one ahead, a step and a restart of the program.

**What is left.** If the host boots again before it has sent such a message, no clock has measured its age, and the host's reading stands. A virtual machine whose boot clock stands while it is paused dates such a message late by the pause.

**Cost.** One byte in each record, and 17 before the first connection. The spool's format 2 changes, which no release has written.
