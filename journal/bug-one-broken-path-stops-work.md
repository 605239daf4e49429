# One broken path stopped the work between two shards

Found by a model testing from outside: `processes/one-broken-link-stops-work`. With only the path between two leaders' nodes cut, a guard had 0 of 3,000 readings.

**Cause.** Shards talk from leader to leader, and each leader still had its majority.

| Option | Verdict |
|---|---|
| Hand the lead to a copy that hears the other shard | Not for pinned shards. It needs a rule for handing back, and with several neighbours no copy may hear all. |
| Pass every frame through a third node | Elections would then rest on paths that they cannot see. |
| Pass only frames between shards | Taken. Their protocols already allow for loss and reordering. |

**Fix.** `net::Detours`. Once a call has failed, and not by a refusal, those frames go to any connected worker of a third node. One that cannot pass them on says so, and the next is tried. The readings came again after 1.2 s, with the same leaders.

**Cost.** One more hop while it lasts. A node that is really dead costs each third node one frame a second, or those of one round trip.

**Tests.** `Network.FramesBetweenShardsGoRoundABrokenPath` and `Network.NoFrameGoesRoundARefusal`.
