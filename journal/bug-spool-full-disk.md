# A spool that had filled its disk never sent

**Found by** a model testing the spool from outside (`spool-full-disk-never-drains`). The fleet's billing waited for it.

**Cause.** Before it sent, it wrote a session's name into a thousand rows, and no room was kept for that or for the journal.

**Fix.** Binding changes one small record. Each `publish` fails unless it leaves free pages in the file, more for each unsent shift, and 96 KB of journal, which now stays on the disk. That room is the cost. It does not help on a file system that copies on write.

**Test.** `SpoolFile.OnAFullDiskItSendsAllAndParksAndThenMakesRoom`.

**Elsewhere.** In that test another program takes all room that is left. Pruning falls back to a few rows for each commit.

**The migration needed room for a whole copy.** A model that tested this fix from outside upgraded a spool that had 60% of its disk, which then could not be opened (`fix6-upgrade-strands-spool-on-half-full-disk`). A sound file is now migrated within itself. One commit carries all but the messages, and later ones move those 64 KB at a time, into the pages that they free. After a crash, the next opening goes on from there. `SpoolOfFormat1.NeedsNoRoomForACopy` shows it, and `ItsMigrationGoesOnAfterAPowerCut` cuts the power at each sync. It still takes a few hundred KB, and up to half the file's size if that is all tiny unsent messages, whose new rows are longer. A damaged file still needs room for a copy, and one that is damaged while its migration is unfinished may be refused.
