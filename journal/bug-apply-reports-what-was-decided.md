# `apply` and `status` reported what was decided, and not what ran

**Found by** models testing `apply` from outside.

| Find | Cause | Fix | Test |
|---|---|---|---|
| `apply-rollback-leaves-harmful-code-running` | Nothing looked at the leaders after the way back. | Every live `apply` ends with a survey. A refusal gives the result `not running`. A rollback also names the shards that it has not reached. | `deployments.apply_names_a_federate_that_keeps_other_code` |
| `apply-earlier-module-does-not-end-trial` | An edit copied the trial, whose lease included `--trial`. | Any edit ends a trial. The lease is 30 s at most, and is renewed every 10 s. | `deployments.the_earlier_module_ends_a_trial_...` |
| `edge-status-healthy-while-node-lacks-code` | Leaders never asked followers for Python. | They do if it was applied. | `deployments.a_node_that_cannot_fetch_...` |
| `record-apply-in-force-before-copies-move` | An edit of settings did not look at moves. | It looks once, and says `decided`. | `deployments.an_edit_of_settings_tells_of_...` |

Earlier code cannot be made to load a state that only the new code can express, so there the report is the fix.

**Cost.** One more survey, and up to 10 s of waiting while federates move. A long trial takes a version every 10 s.

**Left.** Members that the trial of a dead `apply` got quarantined need a `release`, as `status` says.
