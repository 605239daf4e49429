# `change` refused restored folders that had never run

**Found by** a model testing restores from outside, as `change-refuses-restored-folders`. No release had it.

A restore leaves a stop that has not taken place, so that the first start calls it off and timers catch up. `change` took that for a stop that was cut short.

**Fix.** It now knows such a seed by its stop's number and time, and treats it as the backup's cut: work in hand is no obstacle, and the new seed is again one that catches up. Only lifting the refusal would have dropped every tick since the backup. `deployments.restored_folders_can_be_changed_before_they_have_run` checks both.

**Cost.** None, and nothing stored changes.
