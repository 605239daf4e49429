# A change by the nodes themselves

## The problem

On several hosts, new wiring took a stop, an export on each, a combine, an install on each, new files on each and a start, and then a restart of every client. A dry run could pass a change that was then refused with the terminal down.

## Who decides

| Option | Verdict |
|---|---|
| `apply` fetches the exports, combines them and sends the result | Its death, or a laptop's bad line, would leave every folder frozen and the brakes on. |
| Each node combines for itself | Every node would need every export, and nothing would settle a refusal on one of them. |
| Decide in a shard's log | The logs are closed, and are what is being replaced. |
| One node combines, and its verdict on disk decides | Taken. It is a two-phase commit, so the others wait while that node is down. |

`apply` only prepares each node and stops the federation. A prepared node that is told to exit starts a process that serves files and nothing else. That uses `change`'s export, combine and install, each of which may be repeated after a crash.
Preparation lapses after 15 s, so that a later, ordinary stop does not make the change. A node that withdraws offers an empty export, and the one that combines a refusal. One that ends while it combines refuses at its next start, since a migration may be what killed it.

## Clients

A change renumbers shards, federates and channels, and a client holds those numbers in many places.

| Option | Verdict |
|---|---|
| Renew the client's view in place | The bridge, the spool and the operator's tools keep numbers of their own, and would have sent to the wrong port. |
| Give the view a successor, and move over only what knows how | Taken. Whatever does not still fails at the handshake. |

A publisher cannot know which of its last messages were saved. `change` keeps counts only by port, and none for a nameless session. So the verdict also lists each session's count on each old shard, and any node answers from that.
A plain subscription needs its old leaders' word that they had sent everything up to the stop. A durable one gets again what it had not acknowledged, and passes over that by tag.

## What it costs

A zone of ten machines was added to the port under `up`, on four nodes with their folders in memory, while the machine had a load of about 30. A subscriber timed the gap in a zone's pictures. Each is one run.

| Scale | Federates | Gap | The whole command |
|---|---|---|---|
| 0.1 | 2,002 | 1.18 s | 2.4 s |
| 1 | 20,001 | 2.61 s | 5.9 s |

At full size the stop and the exports took 0.8 s, combining 0.7 s, installing 0.1 s, and the start 1.0 s.
With 90 roaming vehicles, all were served again with no restart. That run stood for 7 s, since `up` waited for its `--start-in` a second time, which it no longer does. It also showed that `publish --session` failed, as every publisher that may replay then did.
