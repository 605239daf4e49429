# A spool that had filled its disk never sent

**Found by** a model testing the spool from outside (`spool-full-disk-never-drains`). The fleet's billing waited for it.

**Cause.** Before it sent, it wrote a session's name into a thousand rows, and no room was kept for that or for the journal.

**Fix.** Binding changes one small record. Each `publish` fails unless it leaves free pages in the file, more for each unsent shift, and 96 KB of journal, which now stays on the disk. That room is the cost. It does not help on a file system that copies on write.

**Test.** `SpoolFile.OnAFullDiskItSendsAllAndParksAndThenMakesRoom`.

**Elsewhere.** In that test another program takes all room that is left. Pruning falls back to a few rows for each commit.

**The migration needed room for a whole copy.** A model that tested this fix from outside upgraded a spool that had 60% of its disk, which then could not be opened (`fix6-upgrade-strands-spool-on-half-full-disk`). A sound file is now migrated within itself. One commit carries all but the messages, and later ones move those 64 KB at a time, into the pages that they free. After a crash, the next opening goes on from there. `SpoolOfFormat1.NeedsNoRoomForACopy` shows it, and `ItsMigrationGoesOnAfterAPowerCut` cuts the power at each sync. It still takes a few hundred KB, and up to half the file's size if that is all tiny unsent messages, whose new rows are longer. A damaged file still needs room for a copy, and one that is damaged while its migration is unfinished may be refused.

## It needed a temporary folder

**Found by** a model testing from outside. On a read-only root, a spool that parked again and again in an outage refused every move from its 36th shift on, with "disk I/O error" and 60 GiB free beside it.

**Cause.** The reserve is made by filling a table and dropping it. Inside a transaction that takes a statement journal, which SQLite moves to a file in the temporary folder once it passes 64 KiB. The reserve grows with each unsent shift, so no short trial showed it.

**Fix.** `temp_store = MEMORY`, which covers every temporary file of SQLite, the migration's too. The statement journal is about as large as the reserve. Pointing SQLite at the spool's folder was turned down: that setting is for the whole process, and the file would need room on a disk that may be full.

**Test.** The disk under all of the spool's tests now refuses temporary files. `SpoolFile.NeedsNoTemporaryFolder...` parks 150 times.
