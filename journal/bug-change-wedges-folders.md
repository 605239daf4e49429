# Three slips left a change with no way out, or spoiled a folder

All were found by models testing the operator's tools from outside. The tests are in `tests/change/process_test.cpp`, and each failed before.

| Find | Cause | Fix | Test |
|---|---|---|---|
| `leads-backup-over-folder` | A backup that is copied over a folder leaves its `generation-N`, which `install` and `cancel` take for a sign that this change has begun. By then every node was frozen. | It is refused by name before any freeze. | `ABackupCopiedOverAChangedFolderIsRefusedBeforeAnythingIsFrozen` |
| `operator-cancel-wedges-later-changes` | `cancel` on one node's folder did not look for the pack beside it, which every later change then tried to finish. | It refuses, as `cancel` on the whole does. | `NoNodeIsThawedBesideAChangeThatMustBeFinished` |
| `leads-combine-overwrites-plan` | `combine --out` looked only for a manifest. | The folder may hold nothing but the names that an unfinished pack has. | `CombineWritesOverNothingButItsOwnUnfinishedWork` |

To discard a pack whose folders were thawed would also free those that an earlier release has wedged, but it would have to undo a new node that is already installed. There the way out is still to delete `change.pack`.
