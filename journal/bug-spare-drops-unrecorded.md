# Messages to a spare were dropped with no record

Closes `spare-drops-saved-charges-unrecorded`. Found by a model testing the clients from outside.

**How it showed.** Five charges for a spare account were confirmed, never booked, and named nowhere.

**Cause.** A drop was recorded only if it was a past holder's, and a spare has had none.

**Fix.** Each message that passes a spare by gets a `Dropped` record, as at a sign-off. So does one that was sent before the spare began and arrives afterwards. Each leader warns once for each spare. `verify` wants all of an entry's such drops on one input recorded, or none, as in older logs.

The messages are still not handled by that federate.

| Option | Verdict |
|---|---|
| Keep them until the spare begins | A broadcast to a bank would queue for years at each spare, and a new customer would get every earlier fee. |
| Let a port refuse what only spares read | It was written for readers in the port's own shard, and dropped before it was wired in. A Python reader's port is in another shard, and no record tells that shard when the spare begins. A refusal that depends on placement would mislead. `apply` would have to tell the ports' shards in one more version; that is left to try. |

**Test.** `test_what_a_spare_misses_is_on_record` in python/tests/spares_test.py, which failed without the fix.

**Elsewhere.** A federate's message to a spare takes the same line of code. A message to a pool's vacant seat is still not recorded, since it was sent to no holder.

**Cost.** One record for each message and spare, also of a broadcast.
