# Operations

## The problem

`status` listed each shard's eight oldest waits. In a healthy port those are all a few milliseconds old, and in a sick one they are victims and not causes. Nothing moved leadership off a node
except SIGTERM, and nothing had measured what that costs.

## Asking nodes, not copies

`status` opened a connection for each node and each copy: 7,000 TLS handshakes on one thread at 1,000 nodes, under one 3 s timeout. Its "are you there" also made each node load the whole plan.
Now a node answers for all its copies on one connection, and the timeout counts from the last answer. With 20,000 federates on four nodes it takes 39 ms. At 1,000 nodes only the text is tested, on made-up answers.

A node waits for its workers' answers for a bounded time, so that one stuck thread is reported as such. The first version also waited for workers that had ended, which added 2 s to one restart in eight.

## why

The client walks the chain, and each leader explains one federate. Nodes could have passed the question along, but then a dead node would swallow it, and a dead node is the usual answer.

The answers come from different moments. If each sender were asked only about the tag that its reader holds, a chain that is seconds behind but moving would look healthy at every step.
So each is also asked why it is not within `--longer-than` of its own clock.

A federate that times out holds nothing to look at. Each leader therefore counts timeouts and keeps the last verdict for each input, in memory. If the verdict blames the sender, `why` looks upstream up to eight times,
since a late sender is caught between its tag and its message only at some moments. A new leader starts from nothing; `incidents` has the history.

## A drained copy may still lead

Retiring makes a copy ineligible, which is harmless for the 2 s before an exit. For a drain it is not: if the leader dies while the drained copy has the longer log, that copy will neither stand nor vote for the third.
So it stands after two election timeouts without a leader, and then hands over.

## What handovers cost

`tagwarden restart --trial 200ms` over all nodes of the port at scale 1, eight nodes on 12 cores of a busy host, logs in memory, 18 s, one run each.

| Handover | `avoid` on time | Informed | p99.9 | Longest gap | Timeouts |
|---|---|---|---|---|---|
| As for a failover | 99.465% | 98.413% | 88 ms | 150 ms | 7,308 |
| To a warm heir, with an immediate sync | 100% | 100% | 20 ms | none | 0 |

The two changes were measured together:

- A follower said that it was ready without having replayed anything, so the shard stood still for the replay. Now the leader names an heir, which replays in its spare time, and waits up to 1 s for it.
- Under a lease, writes are gathered for 20 ms, and a handover waits until the whole log is on the successor's disk. Now its start flushes them.

The first attempt was on four nodes, and gave 37% on time with lags of 6 s. That was not the handover: a drain alone left the successor's thread over 800 ms behind, since it could not run two shards of 4,800 federates.
Later, on a calmer host, the same thread just kept up, and a restart of that node left 96.8% on time.
So a drain now has a trial, and `restart` gives the shard back if its new leader falls 250 ms behind. That limits the harm but does not prevent it. Predicting it from the threads' load is not built.

A bulk shard returns to its planned node only after 5 s of good health. `restart` does not wait for that: it made each node take 7 s in place of 1.5.
