# A failover forgot that a sender had ended its stream

Found by a model that tested ordering from outside. Closes `order-end-of-stream-forgotten`.

**How it showed.** A pinned meter called `end_stream()`, and its host was retired. When billing's leader was killed later, the next one waited for that meter for ever.

**Cause.** Frontiers from other shards are kept only in memory, since a sender repeats them to each new leader. One that has ended may not be there to.

**Fix.** A frontier of `never` is logged once, as `EndOfImport`, and kept in the checkpoint. Setting the checkpoint's `next_arrivals` to `never` would have needed no new record, but would leave up to 10 s until the next round.
Logging every frontier would cost a commit for each, in a shard that is otherwise idle.

**Test.** `Remembered.AnEndOfStreamOutlivesItsSenderAndAFailover`, with and without a round in between.

**Cost.** Format 3. One record for each channel that ends, and a byte or two in each checkpoint.

**Left.** A frontier that is far ahead, but finite, is still forgotten until the sender is heard again. `far-progress-forgotten` shows it, and no fix was tried.
