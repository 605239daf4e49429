# Keyed banks were paired by place, so a guard heard another vehicle's lidar

Closes `guards-unmatched-keys-wired`. Found by a model testing files and tables from outside.

**How it showed.** Lidars 1, 2 and 4, guards 1, 3 and 4, and the range `AGV-1..AGV-9` at both ends: lidar 2 fed guard 3. A keyed bank that had shrunk to one row fed every member of the other.

**Cause.** Keys were matched only for an end with no subscript. And one member stood for all exactly when its key was missing from the other bank, which is the case that should be refused.

**Fix.** An end *follows keys* if an edit of its table changes who is in it: a whole keyed bank, or a range. Such an end stands for all only if it is the only one. Two ranges must hold the same keys if they are written alike, or if they pair any key with itself.

| Option | Why not |
|---|---|
| Always pair ranges by key | `AGV-1..AGV-3` to `AGV-2..AGV-4`, where each follows the one ahead, is proper use. |
| Pair by key if the ranges share any key, as the finder proposed | That shifted pair shares two. |
| Warn | A wrong wire would still run. |

Two ranges that are written differently and pair no namesakes still go by place. Nothing tells a shift that is meant from one that is not.

**Test.** `Keys.RangesAndBanksOfOneRowArePairedByKeyToo`, seen to fail first.

**Cost.** A keyed bank of one row that was meant to feed a whole keyed bank must now be named, as `zone[north]`.
