# Rehearsing every way a node fails

A node takes faults from its command line only, so that nothing on the network can cause one. `--chaos` therefore draws the whole schedule before the run.

| Question | Choice | Why |
|---|---|---|
| How does a fault wait for the last to be mended? | A fixed 3 s after a restart, and 7 s after a wipe | Asking `status` would need faults that can be put off while a node runs. Two empty disks halt a shard, so a wipe gets longest. |
| How are kinds drawn? | Each nine are a shuffle of all nine | Ten minutes then always hold 120 faults, and a run of 45 s has every kind. Independent draws could give a string of wipes. |
| What is a cut from clients? | Their connections hold their bytes both ways | That is what TCP does. Dropping frames would break the protocol's order, and closing the socket would tell the client, which a real cut does not. |
| What is a run of pauses? | Starvation with another period | It is the same signals. |

A node whose refill takes over 7 s can meet the next wipe, so at a scale that a disk cannot keep up with, chaos can halt a shard.

The report gives overruns by the node that recorded them. So what an heir inherits late counts against the heir, which is the strict reading of "on any other node".
