# One dead member stalled a loop that could time it out

**Found by** a model testing the ordering from outside: `order-dead-loop-member-stalls-rest`. A dispatcher timed its dead vehicle out, and then waited for good for idle workers on its own thread.

**Cause.** A loop's bound needed a report from every shard, and no frontier in the loop may pass the bound by more than one stride. A timeout did not move it.

| Option | Why not, on paper |
|---|---|
| Raise the cap to the furthest local floor | Frontiers then creep there by strides, which never ends if the stride is a microstep. |
| A second bound for the shard's own members | A live worker in a third shard stays stuck. If two live shards have both timed the dead one out, they raise each other's bounds by microsteps for ever. |

**Fix.** A report says, for each other shard, whether every member that reads it has timed it out, and how far. Such an edge counts as an input from outside the loop: its tag bounds the rest, and its messages are not counted. A shard solves over those that it still waits for, directly or through others. The tag moves only with timeouts, so nothing creeps. A member in quarantine whose readers are all in its own shard is treated likewise.

**Cost.** A report grows by one tag for each shard that is timed out (protocol 3).

**Left.** Reports are of whole shards, and two cases need them for each member.

- A second member in the dispatcher's shard reads the dead one too, and is idle, so it never times it out. The edge stays open, and the stall is as before. A model that tested this fix found that. It is not safe to close the edge regardless: the idle member may still be prompted at an old tag, so the bound must not apply to it, nor to what it feeds.
- A member in quarantine still holds the bound if it is read from another shard that also reads a sound member beside it.

**Tests.** `Loop/DeadMember.*`, with a delay and with a microstep.
