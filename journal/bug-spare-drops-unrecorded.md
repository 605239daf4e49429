# Messages to a spare were dropped with no record

A model testing the clients from outside found it (`spare-drops-saved-charges-unrecorded`).

**How it showed.** Five charges for a spare account were confirmed, never booked, and named nowhere.

**Cause.** A drop was recorded only if it was a past holder's, and a spare has had none.

**The first attempt.** Each message that passes a spare by gets a `Dropped` record, as at a sign-off. So does one that was sent before the spare began and arrives afterwards. Each leader warns once for each spare. `verify` wants all of an entry's such drops on one input recorded, or none, as in older logs.

The messages are still not handled by that federate.

| Option | Verdict |
|---|---|
| Keep them until the spare begins | A broadcast to a bank would queue for years at each spare, and a new customer would get every earlier fee. |
| Let a port refuse what only spares read | It was written for readers in the port's own shard, and dropped before it was wired in. A Python reader's port is in another shard, and no record tells that shard when the spare begins. A refusal that depends on placement would mislead. `apply` would have to tell the ports' shards in one more version; that is left to try. |

**Why it was undone.** A model testing it sent 30,000 fees to a bank with 2,000 spares (`fix7-spares-records-crash-the-nodes`). One record for each message and spare took an entry past its size limit, and the node aborted at every start. That is worse than the old bug.

One record for each entry and spare would end the crash. But at 100 messages a second each entry has one message, so 500 spares would still make the log 12 times as large.

**The fix.** A spare counts what passes it by, with the first and last tag, in the code that live work, a replay and a change use to decide that. The count rides in its `Snapshot`, so no message adds to the log. `history` and `verify` read it there, and a leader warns once, in one line for all the spares that have just begun to miss something.

| Option | Why not |
|---|---|
| One record for each message and channel | It is several times a small message, and goes with the replay window after a minute. |
| Let `history` derive the drops | It costs nothing, but knows nothing once the log is trimmed. |

**The tests.** `SeatBeginning.ASpareCountsEachMessageThatItMissesOnceThroughFailovers` in tests/recovery, and `test_what_a_spare_misses_stays_on_record_through_a_change` in python/tests.

**The cost.** A `Snapshot` has one more field in format 5. The count shows with the next round of snapshots, which can take 10 s. The messages themselves stay only for the replay window, and are still confirmed to their client.
