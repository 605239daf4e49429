# A log was trusted for its path

**Found by** models testing the operator's tools and the reports from outside, and one following up their leads. In each, confirmed messages were lost or another's were served, and `status` was healthy or blamed the sound copies.

| Find | Cause | Fix | Test |
|---|---|---|---|
| `operator-restart-trusts-swapped-folder` | A node that replaced its own process handed down only the shards' numbers, so a backup that had been put in its place voted at once. | It hands down the synced index, and a digest of that entry's term and the ballot. Any other log takes the restart rule. | `Trust.ButNotABackup...` |
| `leads-vouch-outlasts-its-start` | `--vouch` was handed down with the arguments. | A process that replaced another ignores it. | `Trust.NorDoesAVouch...` |
| `leads-emptied-log-starts-anew` | The marker `started` outlived the log, and a new log passed for an unused one. | A directory with no log loses its markers, durably, before one is made. | `Folder.ALogThatIsLost...` |
| `leads-restored-unused-folder-founds-anew` | Without birth times the inode's number was the whole birthmark, and ext4 gives it out again. | The inode's generation is part of it. | `Folder.AnUnstartedLog...` |
| `reports-foreign-log-outvotes-sound-copies`, `tools-swapped-shard-folders-trusted` | Nothing in a log said whose it was. | The state file has an owner. Nodes and tools refuse another's log. | `Folder.RefusesTheLog...` |
| `operator-k4-join-again-outvotes-history` | Two folders that looked new could found a shard without the third, which had its history. | Founding takes the restart rule, so it needs every copy. | `Restarts.NorDoesItFound...` |

The log's random id is not handed down: a log of the same owner, ballot and position is as good as the one that was left. Confirming nothing before the origin would have mended the last find, but would still trust a folder that was made early.

## Cost

A first start waits for every copy, unless an operator vouches for the others. Three tests that began without a node now do that. Format 3 adds `owner` to the state and `generation` to `unstarted`. A log of an earlier format gets its owner when it is first opened, so one that was misplaced before the upgrade is not noticed.
A file system with neither birth times nor generations still has only the inode's number.
