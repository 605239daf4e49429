# The spool

[The spool's record only grows](spool-ranges.md) has since replaced the file and the way that sessions are settled.

## The problem

A publisher's unsaved messages lived in memory. A carrier that moved a box during a radio outage and then rebooted was never billed for it. A named session did not help with seats: after a force-off the carrier gets another seat, so a replay compares with nothing.

## The options

| Option | Why not, or why |
|---|---|
| Give each move an id, and let the ledger drop repeats | Every user writes it again, and the ledger's state grows without bound. |
| The shard's table of known ids, as for the MQTT bridge | It is kept for each port and holds only the latest ids. A repeat at another seat passes. |
| One session for the spool's whole life | It keeps a count for each seat that it ever held. With 3,000 vehicles and 3,000 seats, a shard's million places would last 350 shifts. |
| **A session for each connection and tenure, to which a move is bound on disk before it is sent** | Chosen. Opening the session again shuts out its old publisher and returns a final count, and both existed already. The nodes needed no new record. |

The file is SQLite's, since binding, unbinding and pruning are updates in the middle of a queue. SQLite does not check its pages, so each message has a checksum of its own.
It began with a write-ahead log, which takes one sync for a commit where the rollback journal takes three. A test that damaged one message then lost the next one too, without a word, since damage in that log passes for its end. So the file uses the journal.

## Traps, found on paper

A session is closed only once the file has none of its messages left. Closed any earlier, a restored federation without a trace of it could mean either all or nothing.

These sessions have no home shard. A client is no part of a backup's cut, so a restored home could lack a session that the port's shard has. It would give the name a new birth, the shard would drop its count, and the moves would be billed again.

At first only a new id told the spool of a restore. Folders that are put back from copies keep their id, so it would have sent them nothing. It now checks the count of its latest saved session whenever it connects or signs on.

## A change hid a restore

A change that removed a seat used to drop its counts, which would have read as zero. So after any change the spool took a missing count for a dropped one, and trusted what it had been told was saved.
Folders that were put back and then changed have no trace of the later sessions either, and those moves were never sent again: a test billed 101 of 111.

| Option | Why not, or why |
|---|---|
| Take a missing count for zero if the port exists | A seat that one change removes and another adds would be billed twice. |
| Give clients the chain of generations | Folders can be put back within one generation. |
| Record the generation in which each port was born | It says nothing once the port is gone. |
| **No change drops a spool's count** | Chosen. One whose port is gone goes to a shard that the session's name picks. A missing count is then always zero, and no move is set aside as "in doubt" any more. |

## What was run

A model of a shard takes a vehicle through eight moves, parking, a restore and pruning. The power fails before and after each sync and each request, through a layer under SQLite that undoes all unsynced writes. Each point is tried alone, with a force-off, and with a second cut during the recovery.

| Planted | What the test saw |
|---|---|
| A move is bound after it is sent | Move 1 billed twice |
| Commits are not synced | Six confirmed moves gone |
| A restore leaves the sessions settled | Moves 4 and 5 never billed |
| A session is closed while its moves are kept | A count that nobody would ever close |

With real processes, the command is killed 12 times and each node once, and the ledger equals the spool's count. The model drops unsynced writes whole, so torn ones rest on SQLite's own tests.
