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

**Left.** A client on the same wrong host as the node that it first reaches has the wrong time until it hears a leader, if that node has heard fewer than two peers of late: it has just started, is cut off, or has no more. That is a [known issue](../tests/known_issues/edge/client-shares-lone-nodes-wrong-clock). A tag that was made by a clock that is ahead, in a shard that the client does not talk to, still looks younger by that lead.

**Tests.** `WrongClock.IsNotBorneOutByTheNodeThatSharesIt`, `WithPeers.ItKnowsItsLead...`, `WithPeers.ItHasNoLead...`, `NodeClocks.ANewClientDoesNot...` and `Clocks.ALeaderThatIsAhead...`.
