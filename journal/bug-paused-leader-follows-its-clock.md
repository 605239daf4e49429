# A leader that had been paused followed any step of its clock

Closes `record-paused-node-leaps-all` and `record-paused-lone-node-stands-still`. Found by a model that paused nodes and stepped their clocks meanwhile.

**How it showed.** A pinned shard's node woke 10 min ahead with no peer in reach, and ran those ticks. Every node then followed its log. A lone node that woke 10 min behind stood still.

**Cause.** A node that leads nothing may simply take its wall clock. That was inferred from a second without a leader's steering, which also holds for a leader that is paused. The rule also came before the check that the host bears a leap out.

**Fix.** Workers tell the `NodeClock` when they begin and cease to lead, and the second counts from when the last has ceased. The check of a leap now comes first, for idle nodes too: one that has just lost its shards may get them back.

Counting only the time for which the node has run was turned down. A worker that is stuck in a long call, while another steers, would still look idle.

**Tests.** `PausedClocks` in tests/recovery, and `WithPeers.APauseMakesItBelieveNoLeap`.

**Cost.** An idle node whose clock is set ahead by hand, with no peer in reach, keeps its time until it hears one.
