# A restore forgot a session that reconnected during the backup

**Found by** a model that checked its record of clients' requests: `record-restore-forgets-reconnected-publisher`.

**How it showed.** After the restore a named publisher was told that it had saved nothing, and its moves were billed twice.

**Cause.** A count whose birth differs from that at the session's home is dropped as left over from a closing. Clients are no part of a cut, so `restore` cleared the birth of a session that began during it, which it knew by a record with nothing saved. But a home writes such a record at each reconnection, and to clear the home's birth made every true one differ.

**Fix.** The home keeps its birth. Any other shard clears that of each session for which it wrote a record during the cut.
To let a birth of 0 at the home match any, as was proposed, would give what a broken closing left over to the next session of that name.

**Tests.** `BackupOfASession` in `tests/backup/simulated_test.cpp`. Two failed before the fix.

**Elsewhere.** A session that a change had left without a birth was lost too, if it reconnected between the cuts of its home and its port. That is fixed and tested. A driver's session takes the same path.

**Cost.** None. Existing backups restore rightly.
