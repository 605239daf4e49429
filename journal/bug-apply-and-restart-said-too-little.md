# `apply` and `restart` passed over what the operator had prepared

**Found by** a model testing the operator's tools from outside.

| Find | Cause | Now | Test in `apply_stop_test.py` |
|---|---|---|---|
| `operator-apply-passes-over-edited-address` | Nodes were compared by name alone. | `apply` names the address that the node keeps, and says how to change it. | `an_edited_address_...` |
| `operator-restart-ignores-rolled-back-module` | A module that `apply` has gone back from counts as replaced, so that a node which crashes does not bring it back. `restart` did not tell of that. | It names each such module and its nodes, and says to apply it. | `hosts_may_have_the_files_...` |

Both still exit with 0. An operator's host may reach a node by another name, so a refusal would stop sound work. Hosts may keep replaced modules, and the log's list does not tell those from one that was rolled back.
A shard with a driver or a device reports no replaced modules, so `restart` says nothing if every shard has one.
