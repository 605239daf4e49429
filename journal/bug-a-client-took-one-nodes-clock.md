# A client took one node's clock for the federation's

**Found by** a model testing the clients from outside.

| Find | How it showed | Cause | Fix |
|---|---|---|---|
| `clients-now-trusts-a-far-off-node` | The first node's clock was 2 min ahead. A new client's first tag closed its port for that long. | Its first sample was the greeting of whichever node answered, taken with no doubt. | If that disagrees with the host, it asks up to four more nodes and takes the middle one. The host breaks a tie. |
| `clients-client-on-wrong-host-closes-port` | The same, for a client on that node's own host. `now()` then fell by 2 min, and its second reading was refused. | The node and the host agreed, so the client asked nobody else. | A node greets a new client with the middle time among its own and its peers', those that it has refused for their clocks included. The client then sees that its host disagrees, and asks around. |
| `clients-age-understates-with-node-skew` | With a node 4 ms ahead, `age` was less than the time for which the client had held the message. | A tag is in its leader's time, and `age` subtracted it from the cluster's. | `age` adds the greatest lead of the leaders that the client has heard in the last second. |

| Option | Verdict |
|---|---|
| Always ask several nodes | It would also save a client whose node has heard no peer. It multiplies the connections of every start and makes each wait for silent nodes, and was left. |
| A flag in the greeting, from a node that is outvoted | It changes the handshake, and misses a clock that is under 5 s off. Not built. |
| Count a refused peer by its wall clock | After most clocks have stepped back, their nodes' times run on. So a refusal now notes the peer's correction too. |
| Add the greatest lead of any node in the cluster | It would cover tags that were made upstream. But one wrong clock would then make every command look old to every device. |

**Cost.** A client whose clock is wrong starts up to 2 s later if a node is silent. While one of its leaders is ahead, all its ages are too large by that much, which can engage a fail-safe.

**Left.** A tag that was made by a clock that is ahead, in a shard that the client does not talk to, still looks younger by that lead.

**Tests.** `WrongClock.IsNotBorneOutByTheNodeThatSharesIt`, `WithPeers.ItKnowsItsLead...`, `WithPeers.ItHasNoLead...`, `NodeClocks.ANewClientDoesNot...` and `Clocks.ALeaderThatIsAhead...`.

## A node that heard fewer than two peers

That fix left a case. One node of three was paused, and a second had just started with its clock 2 min ahead. Of two clocks neither is the middle one, so it greeted with its own, the client on its host agreed, and the first reading closed its port for 2 min.

**Fix.** The greeting says whether its time is confirmed: most of the nodes in force agree with it, or the node leads a shard. A client is made only once it has such a time, and calls four nodes at a time until then, with rests that grow from 50 ms to 1 s.

| Option | Verdict |
|---|---|
| Wait in `now()`, which was the plan | It is also called on the client's own thread, where nothing can wait, so it would have to throw there. `age`, `clock` and a spool's dates would each need the same check. The constructor already waits, and already throws `Unavailable`. |
| Count most of the peers that the node hears | Two nodes on one wrong host, cut off from the other three, would confirm each other. |
| Only most nodes, and no leader's word | With one copy of each shard, a lone node serves, and its clients would never start. Nor need a node of a large cluster have links to most others. A leader has passed its own check of the clock, and its time is what the port goes by. |
| Make operators wait too | `status` is needed most when a node is alone. |

**Cost.** A program that starts while only a minority of nodes is up gets `Unavailable` from the constructor, as it does when none is up. It used to get that from its first `flush`.

**Tests.** `WrongClock.ClosesNoPort...`, `WrongClock.ALoneNodeThatLeads...` and `WithPeers.ItCountsTheClocks...`.
