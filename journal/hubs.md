# What grew with the cluster

[A hundred machines](separate-machines.md) showed four things that would not do on a thousand, where a node should hold at most 300 sockets. All figures here are counts from the simulator or from single runs on one busy box. None of this has run on separate machines.

## Everybody called the decider

Each worker asks the deciding shard about stops, settings and names, and so held a connection to each of its copies.

| Option | Verdict |
|---|---|
| Only close idle connections | Every shard asks for settings every few seconds, and all ask at a start. |
| A tree of shards that answer from what they have heard | An answer about a stop is safe because it follows a commit that began after the question. A remembered one does not. |
| A tree of relays, with a direct call when no answer comes | A question about settings mostly gets no answer. And while the decider has no leader nobody gets one, so all would call at once. |
| A tree of relays that each confirm a frame | Chosen. A node goes round its relay only when that relay is silent. The two ends run the protocol as before. |

A node's relays follow from its number, so nothing is stored or agreed. The first 16 nodes call directly, which leaves small clusters as they were.

| | Before | After |
|---|---|---|
| Most peers of a node, 160 simulated nodes with no links | 159 | At most 28 |
| The same with 1,000 | 999 | 25 |
| Most sockets, the port at scale 0.01 on 64 processes | 155 | 129 |
| The same at scale 0.02 on 128 | Not run | 169 |

The gain on 64 is small. The decider's nodes are relays too, and 16 roots and 8 children with two workers each can take 96 sockets.
The decider's leader still answers each worker by itself, and remembers a way back to each.

## Everybody became a coordinator

Shards took turns at a planned stop that nobody attended, and a coordinator attends no shard until it has heard from the decider. So without a decider all joined in: 19 of 19 simulated nodes within 25 s. Now 3 do.
Leaving it to the decider alone was weighed. But its node may lack `--stop-at`, or be cut off from a shard that another node reaches. So the first four shards keep their turns, and the rest act only if the decider says that it has no stop.
Each shard in which a federate calls `request_stop()` still makes its node a coordinator.

## Links called all three copies

The lasting cost was not the calls themselves. Every copy of a sender with an heir kept a connection to the ledger, for a quick takeover that the ledger has no use for. Those are gone.
Where the planner spaces a link, each end now tries one copy, for 310 ms at first and then 200 ms each, and a receiver turns at once to whoever greets it. So if either leader is at home, the first call finds it.
A reply that names the leader would be quicker when both are away, but needs a new message and the same rotation for dead copies.

The new leader of a simulated shard with 12 senders had 38 peers, and now has 15. By that rule the ledger's 124 links take 248 sockets, so its node will probably still pass 300 with its other work.
A shard whose copies have moved also still tells every possible holder of each linked shard.

Connections that a search leaves behind close after 15 to 30 idle seconds. Both ends must agree, or one that keeps the connection would call again for ever. Those that a quick takeover may need stay, so that none waits for a handshake that it did not wait for before.

## Summaries

These are one node's of four, for the free-running port at scale 0.04. The merged reports were the same to the byte.

| | 8 s, overloaded | 16 s, healthy |
|---|---|---|
| Before | 1,829 kB | 2,921 kB |
| Times as gaps, and needless messages dropped where all that is upstream is in the shard | 1,492 kB | |
| With the three changes below | 384 kB | 200 kB |

We guessed that the sensors' messages were the bulk, and the first step gained little. Measuring the parts of the first run showed the rest.

| Part | Before | After | Change |
|---|---|---|---|
| The guards' steps | 852 kB | 0.4 kB | A guard owes work only at its ticks, so its other steps are dropped. |
| The fusions' messages | 238 kB | 87 kB | Their lidars are in other shards, but a federate with no input is never blind. A tardy scan is taken to blind for the longest time possible. |
| Lags | 94 kB | 7 kB | Release times are whole grains, and lags are not. |

That is not yet a few kilobytes. Of the healthy run's 200 kB, 145 are the tags of messages that leave their shard. Each has 20 bits of jitter, and the sender cannot know which were tardy at the other end.
Dropping them exactly needs a second round between the hosts. Another 36 kB are releases, which `merge` needs one by one for `--from`, `--until` and `--fault`.
