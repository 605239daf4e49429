# A black box left steps out after the folders were put back

**Found by** a model testing the upgrade's runbook from outside.

**How it showed.** With the box on another disk, all nodes' folders were put back from a copy. The box kept the abandoned steps and lacked the new ones, until each log was as long as before. Nothing said so.

**Cause.** The recorder went on after the box's last index, and took a shorter log for one that was being refilled.

**Fix.** Until the log has the box's last entry, the recorder compares times. A refilled log gets entries that were sealed no later than that one, and another history gets later ones. The box is then moved aside whole, and recording begins with what the logs hold.

**Tests.** `ABoxOfAnAbandonedHistoryIsSetAside` and `ALogThatIsOnlyBehindKeepsItsBox` in src/tools/black_box/recorder_test.cpp.

**Cost.** The steps and marks from before the copy move aside too, since nothing tells where the histories part, and `size` does not count them. If the new log has been trimmed past the box's last index before the recorder looks, nothing is left out and nothing is noticed.

**Rejected.** Deleting the abandoned steps would destroy the record of what the vehicles really did. Keeping both in one box would give two entries one index.
