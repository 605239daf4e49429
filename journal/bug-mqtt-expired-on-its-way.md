# A round of expired readings could be stamped as new

**Found by** reading, after [expiry was first checked](bug-mqtt-drops-and-gaps.md). Twelve pauses of a node under load did not hit it.

**Cause.** The bridge judged a reading after a node had answered. If the nodes failed in the next moment, its publisher sent the reading whenever they were back.

**Fix.** Such a message carries the last stamp that it may get, in the nodes' time. A leader that would give a later one leaves it out, and keeps its place and its bookmark. A refusal would have cost a new connection for each.

**Cost.** Protocol 3 has a fourth kind of mark, and `Saved` a count. If that answer is lost, the bridge counts the message as `saved`.

**Test.** `BridgeFaults.AReadingThatExpiresOnItsWayToTheNodeIsNotStamped`, which fails without the leader's check.
`test_an_outage_that_the_nodes_time_left_out_lengthens_no_expiry` holds a reading before a full shard. It fails if the limit is taken from the age of tag 0, which counts such outages.
