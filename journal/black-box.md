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
| The worker hands over committed entries | It saves reading them back, but a queue must drop when it is full, and a crash of all nodes loses the very seconds that matter. |
| The leader alone, from its log | A third of the cost. But what a dead node had recorded is out of reach just when someone asks, and each takeover needs a handover of the position. |
| **Every copy, from its log's files** | Chosen. Workers tell it only the settings. The log is its buffer, and takeovers and moves need no code: a reader joins blocks by their entries' indices. |

No copy stores what is committed, but each batch's header names the last committed round. The recorder reads ahead into memory, and writes a block once a later header covers it. A reader of a running cluster gets the rest from the leader's log.

A node learns the applied settings only with its first round. Until then the recorder writes nothing, since the plan's smaller size would delete what a later `apply` had made room for.

## Incidents and marks

Recording only around incidents would need the lead-up in memory, and a mark made two minutes later would find nothing. So everything is always written, and incidents and marks only decide what is deleted last. They may fill half of the size, or a terminal with frequent timeouts would soon keep no lead-up at all.

## MCAP

Neither Debian 12 nor the conda-forge index that was searched has the makers' C++ library, and `./dev` builds from Debian's packages alone. Fetching it in the build, or keeping a copy in the tree, would cost more than the 200 lines that write the format with the codec and zstd that are here anyway.
A test reads the export with the makers' `@mcap/core`, by its index and as a stream, with checksums on. Only `./dev test` needs npm for that. No viewer was tried.

## What failed

A replay from entry 1 starts every chosen federate from its initial state. With `--vehicle`, the leader's log also offered sensors that the black box had never kept, and they "replayed differently" when they turned up 28 s in. They now wait for their first snapshot.
