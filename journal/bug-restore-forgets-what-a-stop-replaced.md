# A restore brought back a host's old time limit or module

**Found by** a model testing the fixes of `apply` from outside. Both are remainders of [an earlier fix](bug-generation-does-not-own-its-code.md).

| Find | Cause | Fix | Test in `deployments` |
|---|---|---|---|
| `restore-brings-back-old-time-limit` | Only one generation knew which time limits `apply --stop` had replaced. | Exports and backups pass them on, so a `change` keeps them too. | `a_time_limit_that_a_stop_brought_...` |
| `old-backup-still-brings-back-old-code` | A backup of format 4 does not say which modules were replaced. | If it is not of the first generation, its restore replaces whatever lies on the hosts, as `apply --stop` does. | `an_old_backup_brings_the_code_of_a_stop` |

The second test restores a backup that release 0.3.0 wrote, with its clock set back.

**Cost.** Format 5 gains `replaced_time_limits` in `Export` and in a backup's `Head`, and `Head::tells_what_was_replaced`. After the restore of such an old backup, the files that `restore` was given hold even if nothing was ever applied. If hosts had different time limits, only one host's are passed on.
