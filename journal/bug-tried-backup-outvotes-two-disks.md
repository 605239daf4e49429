# A backup that had been tried out outvoted two sound disks

**Found by** a model testing backup and restore from outside: `ops-tried-backup-erases-history`. All three folders were copied, and the copies started a few times on a bench. One real node was then restored from the bench. Of 30 saved charges the ledger had 10, and `status` was healthy.

**Cause.** Logs are ranked by term and index, which assumes one history. The bench had made another, with higher terms. Its roster also had higher start numbers, so it could tell a sound process that it had been replaced.

| Option | Verdict |
|---|---|
| Distrust a log whose term neither peer has reached | One old disk and one copy that was cut off look just the same, and there that log has the only copy of saved messages. |
| Let the two that agree win | Two old disks agree too. |
| Random terms, or a hash chain through the entries | It would tell any two histories apart, though not which one is wanted. It changes every entry and every election. Not built. |
| Compare the rosters before a start is claimed | Taken. A copy stores its start number before it tells anybody. If one disk knows of starts of both others that their own disks lack, then either both are old or it has run elsewhere. |

**Fix.** `Recovery::stranger`. Nobody claims a start while such a disk is there, and the message names both ways out. A process that has joined is never one, so a vouch ends it.
The evidence must not be overwritten first: until its claim, a copy learns no start from others, and tells no process that it is superseded. The first version also took no entries or acknowledgements until then, which would have stopped a pull during a partial cut.

**Cost.** Two old disks used to catch up from a third that restarted with them. They now wait for a vouch. So do three backups that were taken node by node, with a start in between (`fixc-rolling-backup-halts`): the last one knows of starts that the others lack.

**Left.** A backup is not noticed if either other node has since started more often than it has, if it ran alone with `--vouch`, or if the shard has two copies. The first is the known issue `tried-backup-with-fewer-starts`. The manual says to try only a copy of a backup.

**Tests.** `Forks.DoNotOutvoteTwoSoundDisks` and `Forks.TwoOldDisksWaitForAVouchSinceTheyLookTheSame` failed without the fix. `Forks.DoNotShutOutTwoThatRun` was written with it. The find's script passes.
