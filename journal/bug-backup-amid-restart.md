# A backup from the middle of a rolling restart could not be restored without repricing

**Found by** a model that checked its record of clients' requests from outside, as `record-backup-amid-restart-cannot-be-restored`.

**How it showed.** Two `complete` ledgers on two hosts waited for a silent vehicle. One host had restarted with new code when the backup was made. `restore` refused the new module for one ledger and the old module for the other. With `--apply-to-backlog`, which it advised, a move from before the release was charged 50 for 5.

**Cause.** A restore takes one module, and `guard_backlogs` compares it with the latest code of every federate that has a backlog. It assumed that they all have the same.

**Fix.** If the given module is the latest code of some backlog, `finish_release` gives each other backlog a span: its own code through the cut, and the given module after it. The backup already held that code. Only federates that were refused before are touched. If their code cannot run beside the given module, or their params or type differ, the refusal stands.

| Option | Verdict |
|---|---|
| Let `backup` wait or refuse, as during an `apply` | A restart can stop half way for days, and there would be no backup meanwhile. Backups that exist would stay useless. |
| Give every restore the spans of an `apply` of code alone | A module that was never in force would pass unremarked, and idle federates would name code that no node has kept. |

**Cost.** None.

**Left.** `change` on folders that were stopped amid a restart still refuses both modules. The folders are whole, so start all nodes with one module, and stop again.

**Test.** `amid_restart.a_restore_keeps_the_code_of_each_backlog`.
