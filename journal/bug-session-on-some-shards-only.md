# A session was closed or taken over on some shards only

Found by models testing the clients from outside and checking a record of their requests: `clients-close-session-leaves-other-shards`, `clients-older-publisher-takes-session-back`,
`record-older-publisher-takes-session-back` and `clients-late-open-evicts-own-session`.

After `close_session()` the next shift skipped three new messages, since `saved_earlier` still counted the last shift's on a shard that the closer had not touched. An older publisher took a session back
on a shard that was new to it, and both then died. After a short break a publisher's own abandoned connection evicted it.

**Cause.** Each shard kept its part of a session alone, and gave it to whichever opening came last.

**Fix.** [A named session has a home](session-homes.md), which has the options and the cost. A connection that is displaced by the same holder gets a temporary refusal.

**Tests.** `tests/clients/whole_session_test.cpp`, `tests/recovery/session_home_test.cpp` and `src/client/epoch_test.cpp`.
