# Links that stood or fell on a bad line

Found by a model testing the network from outside.

| Find | Cause | Fix |
|---|---|---|
| `network/backlog-never-crosses-thin-link` | After 600 ms of silence a receiver began a new session, which voided the parcel that was on its way. | It asks every copy again, but within the same session. A loss or another sender shows in the next parcel. |
| `network/link-stays-on-tcp-for-good` | The route's MTU was read again only when a datagram was too large, and then none was sent. | A link whose limit has fallen looks the route up each second. |
| `network/lost-keepalive-ends-healthy-link` | `TCP_USER_TIMEOUT` of 800 ms also applies to keepalives, so one lost probe was fatal. | It is set only while TCP has lately carried something. |
| `network/mtu-black-hole-cuts-links` | The link fell back on TCP, whose full segments were dropped too. | A link's segments have 1,200 bytes at most. |

At first the sender ignored that repeated request, so a real loss showed only with the next message, which was then late; `Verdicts.AStalledReceiverWhoseFramesWereDropped` caught it. It now answers at once,
which still takes one round trip more than before. A longer silence limit would only move the first to a thinner line. Turning keepalives off would let a firewall forget the connection whose end tells of a crash.

**Cost.** Where UDP is blocked, links send smaller segments. A link on which nothing is sent notices a vanished host after 75 s, not 35.

**Tests.** `SlowLine.*`, `OwnNetwork.*` (which needs root) and `Network.ALinksTcpSendsNoLargePacketsAndOnceQuietOutlastsALostKeepalive`. The last reads the sockets' options; only the finders' scripts drop real packets.
