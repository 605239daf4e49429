# A backup with a large backlog could not be restored

**Found by** a model testing the operator's tools from outside: `ops6-backup-of-large-backlog-cannot-be-restored`.

A ledger waited for a silent vehicle with 140 MB of moves. `backup` replaced yesterday's file, and `restore` refused the new one, with the advice to work the backlog off first.

**Cause.** A new generation's log gives each federate one `Snapshot`, with all its queues, and a record must fit in an entry. A running shard never writes such a snapshot, since it keeps the arrivals in its log instead.

**Fix.** Past 16 MiB, the messages that are on time follow the snapshot in `Queued` records of about 256 KiB. A replay and `verify` add them to the queue, and thinning keeps them for as long as their snapshot.

| Option | Verdict |
|---|---|
| Have `backup` fail | The operator would keep an old file, and have no backup just when billing is behind. |
| Write them as arrivals | An arrival goes to every reader of its channel, and those have got to different tags. |

**Cost.** Format 5 has one more kind of record.

**Left.** Tardy messages stay in the snapshot, and one new shard may still have only 4 GiB.

**Test.** `Laggards.ABacklogThatNoEntryCouldHoldIsCarriedWhole`, which fails without the fix. It also cuts the power while the backlog still waits.
