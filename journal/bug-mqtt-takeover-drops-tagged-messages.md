# Newer tagged messages overtook RabbitMQ's resends

**Found by** a model testing the connectors from outside (`takeover-drops-tagged-messages`).

**Cause.** When a connection takes another's place, RabbitMQ fills the new one's window of ten before it takes back what the old one had. The bridge saved the newer ten, and the older were then behind the port's progress.
An [earlier try](bug-mqtt-drops-and-gaps.md) sorted one connection's messages, and failed because the older come only once the newer are acknowledged.

**Fix.** A bridge with a tagged port only reads on its first connection. After 250 ms a second takes its place, and gets the older ones. What both have brought is sorted by tag, and saved. The first one's messages come again, and count as `repeated`.

| 25 breaks, never saved | Before | After |
|---|---|---|
| RabbitMQ | 140 of 2,793 | 0 of 2,854 |
| The finder's mock | 207 of 3,280, in the earlier try | 0 of 3,321 |

To hang up cleanly and connect again needs no sort, but trusts the broker to put messages back in their old order, which the mock does not. To acknowledge into a file would put confirmed messages on one disk.

A broker can reorder in other ways. The bridge now remembers its last 131,072 tags, so one that is behind the progress and was never saved counts in `gaps`, and no longer passes for a mere repeat.

**Cost.** Such a bridge takes half a second longer to resume a session, and reads what waits twice. On RabbitMQ each break adds up to ten saved messages to `dropped.jsonl`.

**Tests.** `test_newer_messages_that_fill_the_window_do_not_overtake_the_resends` in `tests/mqtt/odd_brokers_test.py`, and `BridgeFaults.AMessageThatWasOvertakenIsAGapAndASecondCopyIsNone`. Both failed before.
