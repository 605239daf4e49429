# The last misses of a takeover

## The problem

With [heirs](heir.md), a fault still cost a few decisions, and so did planned changes: 83 of 4.3 million with 750 vehicles, and 132 fail-safe stops. Counts that small and that steady looked like causes and not like noise.
So a throwaway trace put each vote, each resumed session, each late command and each long turn of a thread on one clock. Most runs had 150 vehicles on eight nodes, logs in memory and syncs of 1 ms, on a busy host.

## What it found

| Seen | Cause | Now |
|---|---|---|
| Sessions resumed 13 to 26 ms after the successor stood. | Clients were told only once it served, and their round trip came after the vote and the first commit. | They are told as it stands, and it keeps their requests until it serves. They resumed after 6 to 12 ms, and up to 17 in a surge. |
| In most takeovers of a hundred vehicles, the last came about 6 ms after the rest. | Probably a lost packet. A tunnel doubled its datagrams only after 2 s of silence, and many were in use for billing or for a second zone. | The news of a takeover asks for that, at both ends. |
| One or two vehicles came 40 ms after the rest. | They had no tunnel to the new leader. A client dialled followers 2 to 4 s after each crossing into another shard, and a handback waited only 50 ms for each client. | Only a new client waits, for up to eight times as long as its first call took. A handback waits 5 s, unless the thread is crowded. |
| A thread of 75 vehicles stood for 27 or 28 ms, once or twice in a run, and 43 to 52 of them stopped. | That is how long the kernel takes to enlarge a process's table of descriptors. Nodes had long done so ahead. | So does a `ClientThread`, and the next runs had no such stall. |
| 404 brakes were late, behind three fusions that waited for one link. | The grace gave a silent sender three hops, where the budget had room for one. | It is one hop while the budget can still be met. |
| Both shards of a lost node went to one other node. | An heir counted as burdened only once it led a guest. | Two heirs of one node's shards on one thread give way to any follower with room. |

The last rule has a scripted test, but no run of the port shows its gain. In the runs that suggested it, the other followers may not yet have been refilled.

## Calling clients to a candidate

| Option | Verdict |
|---|---|
| The old leader names its successor | It serves only handovers. |
| Clients send everything to the heir too | It doubles the edge's work in calm. |
| The heir calls them when it first doubts the leader | It would gain about 6 ms more, but each false alarm would cost them two round trips. |
| **It calls them when it stands** | Taken. Another copy has agreed by then, so it seldom loses. |

The others were weighed on paper. A client does not take the candidate's term until it serves, or a candidate that died unheard would make it shun the true leader for a second.
It also gets the leader's status before any message, since a command's age may depend on that.

## The shorter grace

The full port on eight nodes had four pauses in 7 s, two of them of a node that led two shards. The two builds ran in turn, with no trace.

| Grace | Missed of 1.5 million | Worst lag, ms | Uninformed |
|---|---|---|---|
| Three hops | 366, 0, 788 | 49, 40, 45 | 3,629, 7,213, 9,059 |
| One hop | 0, 220, 0 | 35, 41, 36 | 3,210, 4,654, 14,210 |

Vehicles on a radio showed no gain. The other changes were measured only together, apart from the times above.

## On 32 cores

These are single traced runs on eight nodes, before the last two rows of the first table.

| Run | Before | After |
|---|---|---|
| `--vehicles 8 --changes --verify`, 1,050 vehicles, 60 s | Not run | None missed of 5.9 million, and no stop. Settings took 0.5 s, and the tariff 1.5 s. |
| `--field --changes`, 750 vehicles, 60 s | 83 missed and 132 stops, with no trace | 48,865 missed and 796 stops. Nearly all the misses came after the last change, when one shard fell behind in a surge. |
| `--vehicles 8 --chaos`, 750 vehicles, 40 s | 21 missed, in three takeovers | 346 missed, 344 of them when a node that led two shards paused again and again |

**The trace spoilt its own worst runs.** It wrote a line for every late step, and a local port that had once stalled never caught up under it. So the large counts above may be its doing, and nothing shows that they are not the product's.

With three nodes lost 27 s apart, every shard had three copies again within 26 s of each loss. A new zone by `apply --stop` left the full port's brakes without commands for 2.25 s, with logs in memory. Two tries on a shared disk gave no figure.

## What is left

- **A fault still costs vehicles on a radio a few decisions:** 23 and 29 in two runs with five faults each. Eight pauses 330 ms apart, in a surge, cost 1.0 and 1.7% of a run's decisions. The heir waits 13 ms, the clients take 6 to 17, and a zone's oldest tick may have waited 14 ms for a repeat before that.
- **A node that leads two shards.** Each new leader needs the other's first results. Three losses missed 736 of 16.2 million before the shorter grace, and the one run after it was on an overloaded host, and missed 19,052.
- A new leader works on all its overdue ticks together, though only the oldest is in danger. Its links still wait for its first commit.
- A client may lack a tunnel to an heir that restarted under 4 s ago.
