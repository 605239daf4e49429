# A spool that had filled its disk never sent

**Found by** a model testing the spool from outside (`spool-full-disk-never-drains`). The fleet's billing waited for it.

**Cause.** Before it sent, it wrote a session's name into a thousand rows, and no room was kept for that or for the journal.

**Fix.** Binding changes one small record. Each `publish` fails unless it leaves free pages in the file, more for each unsent shift, and 96 KB of journal, which now stays on the disk. That room is the cost. It does not help on a file system that copies on write.

**Test.** `SpoolFile.OnAFullDiskItSendsAllAndParksAndThenMakesRoom`.

**Elsewhere.** In that test another program takes all room that is left. Pruning falls back to a few rows for each commit.
