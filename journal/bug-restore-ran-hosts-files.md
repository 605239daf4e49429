# A restore ran whatever files the hosts had

**Found by** a model testing the operator's runbooks from outside, twice.

**How it showed.** After a backup, one `apply` brought code 2 and the price 7, and the hosts got those files. Restored with the backup's files, the federation billed a move 205: code 2 with the price 5, which had never been in force together. And if an `apply --stop` had added a federate before the backup, every restored node refused its host's unedited file.

**Cause.** A restore replaced only those modules that an `apply` before the backup had replaced. Any other counted as new code that a start brings, for all tags after the backup's. A backup cannot know what the hosts got later. With nothing to replace, the folders had no release at all, so nothing let a node pass over an earlier federation file.

**Fix.** Every restore is now like `apply --stop`: the folders bring its modules, and each node's first start notes what its host has as replaced. That was already done for backups of a changed 0.3.0 federation, so the field of the backup's head that told those apart is gone.

**Tests.** `test_a_restore_undoes_a_release_that_the_hosts_have` and `test_restored_nodes_start_with_files_from_before_a_stop` in tests/apply/deployments_test.py. `test_a_restored_backlog_keeps_its_code_on_hosts_with_a_later_module` expected the host's module to bill the next move, which is this bug. It now expects the restored code there, and the later code after an `apply`.

**Cost.** A module that lay on a host at the first start comes back only by `apply`, and not by `restart`. `init --replace` on a restored federation warns that the host needs the present modules. A `change` before the restored folders have run once does not inherit the replacement.

## What the fix broke

A model testing the fix from outside found three regressions.

**`restart` shipped nothing, and said nothing.** The release that hosts had at a restore was shipped again by `restart`, which exited with 0, and moves were billed 5 for 50. A node that runs its generation's modules reports those as its own, so `restart` never saw the host's. It even named the restored module as a host's unused one, after an `apply`. Now such a node offers the ids of its host's modules in a small file, and `restart` names them, with the way to run them. The test is `test_a_restart_names_the_hosts_module_that_a_restore_has_replaced`. It costs one more call to each node at the end of a `restart`.

This ends the silence, but `restart` still does not ship that module, and still exits with 0. A node cannot tell a module that was left on its host from the same bytes put there on purpose, and a file's time would be a guess.

**A device keeps the restored code** after `apply` and `restart` (`restored-device-keeps-its-code`, open). The node chooses its modules before it reads the log, which alone says that the host's module has been applied. `restart` now says so and advises `apply --stop`, which brings it.

**A top level that cannot run twice ends the restored nodes** (`restored-nodes-load-module-twice`). The node runs the host's module to learn its id, and then the restored one. A fix would learn the id in another process. [Python in child processes](python-children.md) has since removed it.
