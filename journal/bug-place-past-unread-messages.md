# A subscriber's place moved past messages that its program never had

Found by models testing the clients and the reports from outside: `clients-python-ctrl-c-swallows-a-message`, `clients-tail-acknowledges-unread-socket`, `reports-tail-glues-message-to-torn-line` and `clients-cursor-skips-messages-after-restart`.

In each, something short of the reader's having the message was taken for it.

| How it showed | Cause | Fix |
|---|---|---|
| Nine restarts by Ctrl-C in ten lost a message | The signal stayed pending while the wait took a message, and was raised on the way out | Python peeks, decodes, checks for signals, and only then moves the place. |
| 200 of 200 lines were acknowledged to a socket that nobody read | Only a FIFO was waited for | It waits until `SIOCOUTQ` is zero. That also happens when the reader dies, but the kernel resets the socket first, so it reads `SO_ERROR` afterwards. |
| After a full disk, a message was glued to its own stump | `tail` appended without looking | It ends the unfinished line first, as `publish` does. |
| A cursor ending in `-0.0` resumed 1,447 messages late | The leader's word for "still asking the other copies" was kept as a place | A subscription begins only once each shard has given a real place. Such a cursor from an earlier version is refused. |

Checking for signals only after the wait would have left the decoding of a thousand messages open. Cutting the stump off would give a file of pure JSON, but the last line may be someone else's, so it stays.
The cursor is mended in the client, because the first message or heartbeat already tells the place, and a leader that delayed its answer would need another state.

## What cannot be closed

A signal between the library's return and the program's own next step. Of a TCP socket or a terminal, `tail` cannot know what has been read.

## Cost

Python copies each payload once more. A subscription from the start waits for the other copies' first answer.

## Tests

`tests/clients/places_test.cpp` and `python/tests/interruptions_test.py`. A first form of the latter raised the signal from a dataclass's `__post_init__`, which decoding never calls.
