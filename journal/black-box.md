# The black box

## The problem

The port's logs keep 10 to 60 s. A near miss is reported minutes later, by a vehicle's name and the time of day, and by then nothing was left. Even within the window, `history` needed the nodes' folders, knew no vehicles, and listed a step as a count of messages. `replay --module` said "it writes other bytes" once, and stopped.

## What is stored

| Option | Why not, or why |
|---|---|
| A longer replay window | It keeps everything, uncompressed, on the commits' disk. At a fifth of the port that is 32.5 MB/s for one copy. |
| A line for each step, with its inputs and state | The state would have to be saved at each step, on the brake's thread. A guard's line is 1.7 kB as JSON, since it repeats the zone's picture. |
| **The log's own entries, without the records that the chosen federates do not need** | Chosen. The same port's guards take 2.2 MB/s for one copy, or 36 bytes a decision. The existing replay and listing read it unchanged. |

The price is that a state is shown by running the code again, so the code is kept beside the steps. A C++ state needed no new interface: the [facts](../docs/internals/code.md) that guard it against misreading already describe every field.

## Who records

| Option | Why not, or why |
|---|---|
| A subscriber | It gets no snapshots or timeouts. A durable one holds the log, and so could stop a shard at its quota. |
| Only a queue of entries from the worker | It saves reading them back, but a queue must drop when it is full, and a crash of all nodes loses the very seconds that matter. |
| The leader alone, from its log | A third of the cost. But what a dead node had recorded is out of reach just when someone asks, and each takeover needs a handover of the position. |
| **Every copy, from its log's files** | Chosen. The log is its buffer, and takeovers and moves need no code: a reader joins blocks by their entries' indices. |

No copy stores what is committed, but each batch's header names the last committed round. The recorder reads ahead into memory, and writes a block once a later header covers it. A reader of a running cluster gets the rest from the leader's log.

A node learns the applied settings only with its first round. Until then the recorder writes nothing, since the plan's smaller size would delete what a later `apply` had made room for.

## Incidents and marks

Recording only around incidents would need the lead-up in memory, and a mark made two minutes later would find nothing. So everything is always written, and incidents and marks only decide what is deleted last. They may fill half of the size, or a terminal with frequent timeouts would soon keep no lead-up at all.

## MCAP

Debian 12 lacks the makers' C++ library, and `./dev` builds from Debian's packages alone. Fetching it in the build, or keeping a copy in the tree, would cost more than the 200 lines that write the format with the codec and zstd that are here anyway.
A test reads the export with the makers' `@mcap/core`, by its index and as a stream, with checksums on. Only `./dev test` needs npm for that. No viewer was tried.

## What it costs

These are single runs of `./dev port --black-box --seed 5151` at c7054123: 3,000 guards on 4 nodes, on 32 cores that other work kept at a load of 30 to 200. No run was made on a quiet machine, and `--field` ran only at a twentieth of its size.

| Logs and black box | Black box | Length, s | On time, % | p99.9, ms | Cores |
|---|---|---|---|---|---|
| In memory, with syncs of 1 ms | On | 20 | 100 | 10.6 | 4.86 |
| | Off | 20 | 100 | 14.1 | 3.90 |
| On one disk, shared with that other work | On | 24, 16 | 97.2, 85.6 | 109, 328 | 5.7, 5.5 |
| | Off | 14, 16 | 72.9, 11.9 | 206, 1,283 | 5.6, 5.0 |

So what its writes cost the commits on a shared disk is not known. The recorders took 0.62 to 0.74 cores in all, and wrote 35 MB/s for three copies, beside the logs' 525 MB/s.

| Command | Takes |
|---|---|
| One vehicle's 2 s, from the running cluster in memory | 0.7 s |
| The same on the busy disk; in the first run the logs no longer had that moment | 1.6 s; in the second the run ended 9.6 s into it |
| One vehicle's 24 s, from the folders | 1.1 s |
| One vehicle's 22 s at a twentieth of the port, from the folders | 0.7 s |
| `replay` of all 7.2 million decisions, which all agreed | 5.9 s |

The first version took 0.33 cores at a fifth of the port, which would be 1.6 for the whole. A profile put 38% of that in zstd, and 33% in the kernel, whose top entries were those of reading the logs back. Two changes followed, and only their sum was measured on the port:

- On one block, level 1 of zstd does 295 MB/s where level 3 does 162, and its result is 4% larger.
- A log offers each new entry to a bounded queue, and never waits for its lock. The files still say how far the log reaches and in which term, and supply whatever the queue lacks.

## What failed

A replay from entry 1 starts every chosen federate from its initial state. With `--vehicle`, the leader's log also offered sensors that the black box had never kept, and they "replayed differently" when they turned up 28 s in. They now wait for their first snapshot.

When another program filled its disk, the black box deleted its own past to go on, and `status` said "healthy". That is now a trouble. It was tried on a small file system; the tests use a folder that cannot be written.

## The last entries before a change

The outside check found one tardy message that no box had, and `history` named no lack. It was logged 1 ms before the nodes stopped for a change. A recorder writes only what a round of snapshots shows to be committed, and leaves the rest to its next start, but after a change nobody read that log again.
Writing the whole log at a stop would be wrong, since its last entries may yet be replaced. So every change now leaves the end that it went by in the old generation's folder, and the next start records up to there.
