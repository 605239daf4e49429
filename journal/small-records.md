# Small records

## Where the bytes are

A count by kind of record, in MB/s for one copy of each shard. It is of the port at scale 0.1 on four nodes, one run of 3 s each.

| | Aligned | Free-running | Two gateways |
|---|---|---|---|
| Messages and commands, with their framing | 15.4 | 15.1 | 10.9 |
| Tags | 0.02 | **2.0** | 0.06 |
| Steps | 0.29 | 0.93 | 0.25 |
| Clock readings | 0.04 | 0.52 | 0.05 |
| Snapshots | 0.39 | 0.33 | 0.27 |
| Sessions and their progress | 0 | 0 | 1.0 |
| `SinksDone`, with the metrics' totals | 0.04 | 0.13 | 0.09 |
| Headers of entries | 0.18 | 0.30 | 0.27 |
| All | 16.4 | 19.4 | 12.9 |

## What pays

**Tags as differences.** Where every sensor has its own phase, nearly each step has a tag of its own, which took nine bytes. A difference takes 3.1 on average.
Free-running, tags fell from 2.0 to 0.7 MB/s, which is 7% of the log. The other two gain under 0.2%.
All eight kinds were taken, so a difference is a `clock` record with an id, which no earlier format wrote. A run's first tag is whole, so runs can still be joined.

**One record for a reading** would fold a step into its message. That saves at most the 2% of steps with clients, and every reader of the log would have to know it. It was not built.

**The metrics' totals** ride in `SinksDone`, which is about 30 bytes for each batch and under 1% of the log. They were left alone.
