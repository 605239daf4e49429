# Backups

## The problem

Copies of running nodes' folders, made a second apart, do not restore: a receiver has acknowledged what its sender's copy never sent. The only backup was a stop.

A backup needs a cut in which no receiver has used a message *or a frontier* that its sender lacks. Frontiers are the hard part, since they are not logged. A ledger that has closed a second on the strength of one would get a spool's resent move as tardy.

## The options

| Option | Why not, or why |
|---|---|
| Stop at a tag for a moment | The brakes stop too. |
| Cut receivers before their senders | Shards send to each other in cycles. |
| Find a cut afterwards, from the log positions that parcels name | A frontier passes through an idle shard without an entry, so positions miss a dependency. Counting the next entry too can roll the cut back without end. |
| Marked parcels, with each cut in the shard's log | It survives a takeover within the cut, but needs a record, a field in each checkpoint, and a way to end a backup that has died. |
| **Marked parcels, with the cut only in the leader's memory** | Chosen. A third round of requests shows that every leader has led throughout. In the field port all shards were cut within about 10 ms, so beginning again is cheap. An ordinary parcel is no longer for it. |

The file holds log entries as they are, and a restore replays them and hands the result to the code of `change`. Having the nodes make exports would have put that replay on the hosts of the brakes.
The price is that the file needs the module too, and about two seconds of log: 7 to 30 MB for 300 vehicles, the most during a surge. That restored to six nodes in 0.9 s.

Leaders serve it, 64 KiB at a time and one shard after another. Only they know the cut, and the simulator can run that path. A copy keeps its log for a lease of 15 s, so nothing has to clean up after a killed backup.

## Three traps, found on paper

Acknowledgements carry no mark. A sender that is cut late has heard that its receiver took messages after that one's cut, and would leave them out. So the backup uses the receipts from before any shard was cut.

A request to prepare can come late, at a new leader, which would then confirm a cut of its own. The answers of the first round and the last are compared.

A client is no part of the cut. A session that begins during it can be on its port's shard and not at its home, which `change` takes for one that was closed. A restore keeps those.

## What was run

A random federation is backed up while nodes are killed, cut off and lose power. It is restored on another cluster, and each client then sends at the first tag that its port takes. Every federate's state is a hash of all it has seen, and must equal that of a run with no fault. Seeds 1 to 1,000 pass.

| Planted | Caught |
|---|---|
| Marks are ignored | At seed 1 |
| Only parcels with messages count | At seed 41, by wrong states. The restore itself saw nothing amiss. |
| The receipts are those of the cut | At seed 12 |
| A late request to prepare counts | At seed 3, and then not at all once the test's requests were slowed for the row above. It has its own case now. |
| The log is not kept | By two cases |
| A new session passes for a closed one | By its case |

With timeouts there is no single right answer, so a second test only audits the restored run. Of seeds 1 to 240, two did not finish in 15 s: the simulated original was still busy with its own steps, before any restore. In those, 103 and 211, tardy handlers feed a cycle, which makes 0.8 and over 2 million timeouts and tardy messages in a simulated second, with or without a backup. The others pass.

The field port, with 60 vehicles, was backed up 15 times under `--chaos` and 22 times under `--changes`, which adds and retires a node. Each backup was then tried with `--dry-run`.

- One was refused. A guard had just signed on and had made no step, and the stand-in that reads logs without code gave it an empty state in place of its initial one. At a stop, the last round of snapshots had hidden that.
- Those tried with the wrong day's files were refused with only the words "other params". The refusal now gives the values, and `--code-to` gives back a lost module.

## What it costs the brakes

This was not shown to be nothing. The host was shared, with a load of 26 to 50 on 32 cores, and that decided more than the backups did. Each figure is the share of decisions on time at the vehicles, in 20 s of the field port on four nodes.

| Vehicles | With four or five backups | With none |
|---|---|---|
| 150 | 99.918%, 97.007% | 96.820% |
| 300 | 99.799%, 99.999% | 93.926%, 100.000% |

In the best pair, the 99.9th percentile of the lag was 29.9 ms with backups and 28.2 ms without.

## A change in a stop

An `apply --stop` ended a backup with "start the client again", since a client's numbers hold for one generation. The cut cannot be carried over either, because the logs and the plan are new. So the backup connects afresh and begins again.
There is no limit on how often, since each time takes another act of an operator.
