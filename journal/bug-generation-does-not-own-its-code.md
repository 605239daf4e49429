# A stop, a restore or a new disk brought earlier code back

**Found by** models testing the operator's tools from outside.

Hosts keep their first module. Only the settings in the log, or a node's `release` file, said that it was replaced. A new generation dropped the first, and only `apply --stop` wrote the second. A stop for code alone made no generation, so it skipped every guard and kept the log's applied code.

Now every `apply --stop` makes a generation. Every generation inherits the list of replaced modules, in its logs and in a `release` that its pack installs with the modules.

| Find or case | Test in `deployments` |
|---|---|
| `user5-restore-brings-back-old-code`, and the same after `change` | `applied_code_outlasts_restores_and_changes` |
| `change` with a host's stale module undid an `apply`. It is refused now. | The same |
| `user5-replaced-disk-brings-back-old-code` | `code_that_a_stop_brought_outlasts_every_disk` |
| `apply-stop-leaves-federates-on-other-code` | `a_stop_for_a_device_gives_all_its_code_...` |
| `apply-stop-of-code-alone-strands-billing` | `a_stop_for_code_alone_does_not_strand_a_backlog` |
| `user5-restart-ignores-new-module`, and a broken module that the fallback hid | `a_restart_brings_a_new_module_...` |
| A module that lay on a host and was never started overrode the stop (predicted, and seen) | `a_stop_replaces_a_module_that_no_node_has_started_with` |
| `user5-raised-time-limit-is-not-deployed`: `--stop` now brings it, over the host's file | `a_stop_brings_a_time_limit` |

| Option | Verdict |
|---|---|
| Every change replaces the earlier module | One who never uses `apply` could no longer go back by a restart. |
| The list only in `release` | `init --replace` with a federation file asks no node, and would run stale code. |
| A stop for code alone refuses any backlog | A silent vehicle would block a fix to a driver. Earlier tags keep their code instead, wherever it can run. |
| A new disk takes unsigned modules from a node | That breaks the rule that only an operator brings code. |

A first version left the pack's code out of the parts that nodes download. The list in the logs hid that from all but one test.

**Three bugs that this fix caused** were found by a model testing it from outside.

| Find | Cause | Fix | Test in `deployments` |
|---|---|---|---|
| `fix6-restart-cannot-go-back-after-wiring-stop` | A release also lists the modules that it brings, and the next generation took them for replaced. | Exports and backups pass on only those that it replaces. | `a_start_goes_back_to_a_module_...` |
| `fix6-tariff-stops-for-time-limit-in-force` | Any `time_limit` other than the plan's forced a stop, which cost a tariff its common tag. | That is undone in part: it forces one only if no live edit is left, and `apply` says so otherwise. | `a_tariff_keeps_its_common_tag_...` |
| `fix6-replaced-disk-wants-pruned-module` | Nodes offered only their last 32 modules, and a new folder starts with those of the release. | They keep offering those too. | `a_new_disk_gets_the_code_of_a_stop_...` |

Nodes do not report their time limits, so `apply --stop` with no other edit still stops once for a limit that they all have.

**Cost.** A stop for code alone now ends cursors and leaves a `generation-N` folder. Exports, packs, releases and a backup's head grow in format 5. After a restore or a `change`, a replaced disk on a host with stale files does not start until it has the present ones.

**Left.** A folder that is made by `init --replace` with a federation file has no release, so its drivers and devices run the host's module. A stale module that no node has ever had counts as new code. Both were read and not run.

`fix6-old-backup-still-brings-back-old-code` was [fixed later](bug-restore-forgets-what-a-stop-replaced.md).
