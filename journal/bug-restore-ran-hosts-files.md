# A restore ran whatever files the hosts had

**Found by** a model testing the operator's runbooks from outside, twice.

**How it showed.** After a backup, one `apply` brought code 2 and the price 7, and the hosts got those files. Restored with the backup's files, the federation billed a move 205: code 2 with the price 5, which had never been in force together. And if an `apply --stop` had added a federate before the backup, every restored node refused its host's unedited file.

**Cause.** A restore replaced only those modules that an `apply` before the backup had replaced. Any other counted as new code that a start brings, for all tags after the backup's. A backup cannot know what the hosts got later. With nothing to replace, the folders had no release at all, so nothing let a node pass over an earlier federation file.

**Fix.** Every restore is now like `apply --stop`: the folders bring its modules, and each node's first start notes what its host has as replaced. That was already done for backups of a changed 0.3.0 federation, so the field of the backup's head that told those apart is gone.

**Tests.** `test_a_restore_undoes_a_release_that_the_hosts_have` and `test_restored_nodes_start_with_files_from_before_a_stop` in tests/apply/deployments_test.py. `test_a_restored_backlog_keeps_its_code_on_hosts_with_a_later_module` expected the host's module to bill the next move, which is this bug. It now expects the restored code there, and the later code after an `apply`.

**Cost.** A module that lay on a host at the first start comes back only by `apply`, and not by `restart`. `init --replace` on a restored federation warns that the host needs the present modules. A `change` before the restored folders have run once [does not inherit the replacement](../tests/known_issues/operations/change-after-restore-runs-hosts-code).
