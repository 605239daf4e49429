# The spool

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

## Three traps, found on paper

A session is closed only once the file has none of its messages left. Closed any earlier, a restored federation without a trace of it could mean either all or nothing.

These sessions have no home shard. A client is no part of a backup's cut, so a restored home could lack a session that the port's shard has. It would give the name a new birth, the shard would drop its count, and the moves would be billed again.

A change that removes a seat drops its counts, which would read as zero. So a session saves one empty item before any move is bound to it. No trace then means that the count is lost, and the moves in doubt are set aside for a person.

At first only a new id told the spool of a restore. Folders that are put back from copies keep their id, so it would have sent them nothing. It now checks the count of its latest saved session whenever it connects or signs on.

## What was run

A model of a shard takes a vehicle through eight moves, parking, a restore and pruning. The power fails before and after each sync and each request, through a layer under SQLite that undoes all unsynced writes. Each point is tried alone, with a force-off, and with a second cut during the recovery.

| Planted | What the test saw |
|---|---|
| A move is bound after it is sent | Move 1 billed twice |
| Commits are not synced | Six confirmed moves gone |
| A restore leaves the sessions settled | Moves 4 and 5 never billed |
| A session is closed while its moves are kept | A count that nobody would ever close |

With real processes, the command is killed 12 times and each node once, and the ledger equals the spool's count. The model drops unsynced writes whole, so torn ones rest on SQLite's own tests.
