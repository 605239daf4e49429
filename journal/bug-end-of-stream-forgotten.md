# A failover forgot that a sender had ended its stream

Found by a model that tested ordering from outside. Closes `order-end-of-stream-forgotten`.

**How it showed.** A pinned meter called `end_stream()`, and its host was retired. When billing's leader was killed later, the next one waited for that meter for ever.

**Cause.** Frontiers from other shards are kept only in memory, since a sender repeats them to each new leader. One that has ended may not be there to.

**Fix.** A frontier of `never` is logged once, as `EndOfImport`, and kept in the checkpoint. Setting the checkpoint's `next_arrivals` to `never` would have needed no new record, but would leave up to 10 s until the next round.
Logging every frontier would cost a commit for each, in a shard that is otherwise idle.

**Test.** `Remembered.AnEndOfStreamOutlivesItsSenderAndAFailover`, with and without a round in between.

**Cost.** Format 3. One record for each channel that ends, and a byte or two in each checkpoint.

**Far promises.** A frontier that was far ahead, but finite, was forgotten in the same way (`far-progress-forgotten`). The record, now `FarFrontier`, has since gained a tag. It is logged for any frontier that is over 1 s past both the clock and the last logged one, and a checkpoint keeps every frontier.
So a restart forgets at most a second of a promise's future. To log every frontier would give an idle shard an entry for each tick of each sender, while this costs nothing for senders with periods under a second, and one record a period for slower ones.
It follows the messages that it covers in the log, since those arrive first. `Remembered.APromiseOfALongSilenceOutlivesItsSenderAndAFailover` is its test.
