# A change by the nodes themselves

## The problem

On several hosts, new wiring took a stop, an export on each, a combine, an install on each, new files on each and a start, and then a restart of every client. A dry run could pass a change that was then refused with the terminal down.

## Who decides

| Option | Verdict |
|---|---|
| `apply` fetches the exports, combines them and sends the result | Its death, or a laptop's bad line, would leave every folder frozen and the brakes on. |
| Each node combines for itself | Every node would need every export, and nothing would settle a refusal on one of them. |
| Decide in a shard's log | The logs are closed, and are what is being replaced. |
| One node combines, and its verdict on disk decides | Taken. It is a two-phase commit, so the others wait while that node is down. [A majority decides now](stop-without-a-node.md). |

`apply` only prepares each node and stops the federation. A prepared node that is told to exit starts a process that serves files and nothing else. That uses `change`'s export, combine and install, each of which may be repeated after a crash.
Preparation lapses after 15 s, so that a later, ordinary stop does not make the change. A node that withdraws offers an empty export, and the one that combines a refusal. One that ends while it combines refuses at its next start, since a migration may be what killed it.
A node that was paused while `apply` told it to exit used to sit out its 15 s, with all the others waiting. They ask it for its export or verdict only after the stop, so it now takes that question for the order.

The [outside check](outside-check.md) replaced a disk after such a change, and that node never started: its host still had the first files, and the modules that stood in for them had gone with the disk. A new folder now takes those over from another node, and checks the operator's signature on each.
It also killed a node between its preparation and the stop. That node withdrew as it started, took the order to exit for an ordinary stop, and stayed down with exit code 0. The order now says that it is for a change.

## Clients

A change renumbers shards, federates and channels, and a client holds those numbers in many places.

| Option | Verdict |
|---|---|
| Renew the client's view in place | The bridge, the spool and the operator's tools keep numbers of their own, and would have sent to the wrong port. |
| Give the view a successor, and move over only what knows how | Taken. Whatever does not still fails at the handshake. |

A publisher cannot know which of its last messages were saved. `change` keeps counts only by port, and none for a nameless session. So the verdict also lists each session's count on each old shard, and any node answers from that.
A durable subscription gets again what it had not acknowledged, and passes over that by tag.

### Clients that were not in step with the change

At first only a client that was connected, had read everything and met exactly the next generation could cross. Five kinds failed, for one reason: they held something in the old numbers that nobody could translate any more.
The rule is now that **a client keeps its place by name, and an ended generation still answers for its own numbers**, from the folder that `change` has always kept.

| Client | What it does |
|---|---|
| Idle | Any question that fails because of a change is asked again of the successor. |
| A plain subscription that was out of touch | It reads the rest of each old log from a node whose copy ends where the verdict says, and then each generation in between. |
| A durable one of a bank | Its sources keep their indexes, and new ones come at the end. |
| A publisher in a replay | Each port takes its counts and hashes along, and the new shard tells of the other ports as it would tell any new publisher. That replaced a flag which had made every port of a new shard look unused. |
| The bridge | A relay saves the round in hand as a publisher with no session, so that the broker gets its acknowledgements. Then the routes are laid out as at a start. |

We turned down carrying each output's replay window into the new logs. That is all the traffic of a minute, copied while the brakes are on, for a reader that may not exist.
Restarting the bridge's routes at once was simpler, but saves up to a round twice on a route with no ids.

A subscription used to go on from "the earliest" of the new log, which would have hidden a gap from a reader that was slower than the replay window. The verdict now gives the exact entry.

Outdated clients redialled fast because a link went on searching for a leader, although every node would refuse it for ever. It now stops.

## What it costs

A zone of ten machines was added to the port under `up`, on four nodes with their folders in memory, while the machine had a load of about 30. A subscriber timed the gap in a zone's pictures. Each is one run.

| Scale | Federates | Gap | The whole command |
|---|---|---|---|
| 0.1 | 2,002 | 1.18 s | 2.4 s |
| 1 | 20,001 | 2.61 s | 5.9 s |

At full size the stop and the exports took 0.8 s, combining 0.7 s, installing 0.1 s, and the start 1.0 s.
With 90 roaming vehicles, all were served again with no restart. That run stood for 7 s, since `up` waited for its `--start-in` a second time, which it no longer does. It also showed that `publish --session` failed, as every publisher that may replay then did.

## Host names

The first run on separate machines found that `apply --stop`, and `apply` of code, always failed if the cluster file named its hosts. Every test had used addresses.
A name is looked up on a thread of its own, which did not count as work for the caller's event loop. So a blocking call that had nothing else to wait for ended at once with "no answer". A look-up now counts.
