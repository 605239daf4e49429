# Messages that were never sent counted as saved, and a wrong replay passed

Found by models testing the clients from outside: `clients-wait-saved-confirms-dropped-messages`, `clients-publish-names-wrong-bad-line`, `clients-replay-that-omits-a-port-passes`,
`clients-python-with-block-drops-on-exit`, `clients-publish-silent-on-refusal` and `links-publish-many-repeat-books-twice`. None needs a fault but the last.

| How it showed | Cause | Fix |
|---|---|---|
| `wait_saved` confirmed 15 of 15 messages that were thrown away | A failed replay emptied the outbox, and "not in the outbox" meant saved | The entries stay, and a broken lane sends nothing. Only a refusal drops entries, and its own number stays owed. |
| A replay that left a port out, or sent its lines to another, exited 0 | A port was compared only once it came up, and a shard only once it was named | Every saved port is owed from the opening on, on each shard that the [session's home](session-homes.md) lists. New items wait until all have matched. |
| `publish` named line 7 while line 3 was refused too | It threw the failure of the shard with the lowest id | It throws the one with the lowest unsaved number. |
| `publish` hung after a refusal | It was blocked on its input | It polls the input, and a second thread waits for the receipts. |
| `sys.exit(0)` in a `with` block dropped up to 5,000 of 5,000 | The block flushed only without an exception | It flushes on all but Ctrl-C, and a failure of that is raised in the exception's place. |
| Repeating `publish_many` booked 4,033 of 5,000 twice | It took values one by one, and could time out between them | `send_all` waits for room once, and then takes all. |

## What was considered

- **A set of owed numbers** apart from the outbox would cost a tree operation for each message. With the one wrong drop gone, the outbox is that set.
- **Failing at the first new item** of an incomplete replay is right only if the saved numbers have no gap, and is done then. After a crash one shard may be ahead of another, so new items rightly come among saved ones.
  They wait outside the window, or the replay could never reach its end. Past 256 MiB the publisher fails.
- **Failing `flush` after a shorter replay** would break programs that flush as they go. `replay_confirmed()` says so instead, and `publish` asks it.

## Cost

A replay sends nothing new while a shard that the session has used is down. `publish` now exits with 2 after `--timeout` without progress even while input trickles in. A block that is left by `Unavailable` waits one more timeout.
`publish_many` starts a thread for each call.

## Tests

`tests/clients/whole_session_test.cpp` and `python/tests/interruptions_test.py`. `Library.EachPortOfASessionHasItsOwnCountAndComparison` had asserted that a replay is confirmed with one port still to come, and now asserts that it is not.
