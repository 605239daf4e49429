# A guard waited for a neighbour's whole backlog

Closes the find `core-guard-waits-for-neighbours-backlog`.

A model testing from outside killed a lidar for 20 s. Its guard, with a maxwait of 25 ms, timed out as it should. When the lidar came *back*, the guard decided nothing for over 2 s,
while a filter in its shard worked off scans that were all tardy for it anyway.

**Cause.** A deadline is not acted on while a sender in the same shard can run, since that is usually a matter of microseconds. Nothing asked how far behind the sender was.

**Fix.** An input whose sender has not yet got past its last timeout earns no such wait. Comparing the sender's next event with the held tag was turned down, since delays along the way make an earlier event the right one.
A limit of 5 ms on every such wait was too: a shard that catches up is seconds past all its deadlines, and would time out senders that are one step behind.

**Test.** `Grace.IsNotGivenToANeighbourThatWorksOffABacklog`, which fails on the old code.

**Cost.** The tag after a timeout can time out as well, if its deadline passes just as the sender is about to make up for both.
