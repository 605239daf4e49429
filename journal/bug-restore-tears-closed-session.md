# A session that was closed during a backup kept some of its counts

Closes `restore-keeps-half-of-a-closed-session`. Found by a model testing the clients from outside.

**How it showed.** Three ledgers had booked 309 moves each, and `saved_earlier` gave 0, 1 and 1.

**Cause.** Shards are cut at different moments, and a closing fell between them. The restore also kept any count of a session that had been in use since the shard was prepared, whatever its home said.

**Fix.** A named session's closing waits from the prepare to the confirm. After 3 s it goes ahead and spoils the cut, so a dead backup fails no client.
The backup prepares twice, and a restore keeps a count against its home only if the session began on that shard after the second time. By then no shard could close it. A closer that merely reconnects does not count.

Refusing the closing for a while was rejected: the closer would reconnect ten times a second, for a whole lease if the backup died.

**Tests.** `BackupOfASession.ThatIsClosedAfter...`, `WhoseClosingCannotWait...` and `WhoseCloserReconnects...`. All three failed without the fix.

**Cost.** One more round of requests, and that wait. Backups that are torn already stay so.
