# A name's first address hid the others while it was silent

**Found by** a model testing from outside. The nodes' names had an IPv6 and an IPv4 address, and a firewall dropped the first. No shard was ever led. A client that was given one name for all nodes failed likewise once the first host was off.

**Cause.** `Dial` went on to the next address only when `connect` failed, which for silence takes two minutes. Its callers give up long before, and each new `Dial` began with the first address. The MQTT bridge had its own copy of that loop.

**Fix.** The tries overlap. Each address gets a head start of 50 ms divided by their number, and the first connection wins. The bridge uses `Dial` too.

| Option | Verdict |
|---|---|
| The 250 ms that browsers wait | A client dials afresh after 150 ms, so it would never get to the second address. |
| Begin each new `Dial` with the next address | Each caller would lose one timeout for each silent address, at every reconnection, and an operator's command dials once. |
| All at once | It ignores the resolver's order even where the first address answers in a millisecond. |

**Cost.** On a path slower than the head start, a name with two addresses makes a second TCP connection, which is closed before any handshake. A node does not count such a call against its caller.

**Tests.** `Dialling` in src/network/framing.
