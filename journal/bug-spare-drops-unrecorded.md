# Messages to a spare were dropped with no record

`spare-drops-saved-charges-unrecorded` is **still open**, since its fix was undone. Found by a model testing the clients from outside.

**How it showed.** Five charges for a spare account were confirmed, never booked, and named nowhere.

**Cause.** A drop was recorded only if it was a past holder's, and a spare has had none.

**The attempt.** Each message that passes a spare by gets a `Dropped` record, as at a sign-off. So does one that was sent before the spare began and arrives afterwards. Each leader warns once for each spare. `verify` wants all of an entry's such drops on one input recorded, or none, as in older logs.

The messages are still not handled by that federate.

| Option | Verdict |
|---|---|
| Keep them until the spare begins | A broadcast to a bank would queue for years at each spare, and a new customer would get every earlier fee. |
| Let a port refuse what only spares read | It was written for readers in the port's own shard, and dropped before it was wired in. A Python reader's port is in another shard, and no record tells that shard when the spare begins. A refusal that depends on placement would mislead. `apply` would have to tell the ports' shards in one more version; that is left to try. |

**Why it was undone.** A model testing it sent 30,000 fees to a bank with 2,000 spares (`fix7-spares-records-crash-the-nodes`). One record for each message and spare took an entry past its size limit, and the node aborted at every start. That is worse than the old bug.

One record for each entry and spare would end the crash. But at 100 messages a second each entry has one message, so 500 spares would still make the log 12 times as large. What is left to try is one record for each channel, or letting `history` derive the drops from the messages and tenures that the log has anyway.
