# A run that never ends

In 30 minutes at scale 0.25, `tagwarden up` grew from 112 to 193 MiB, and its files by 7.5 MiB a minute. It kept a slice of counts for every 100 ms, a span for every timeout and a byte for every
release, and at the end it would have loaded two more bytes for each release.

| Option | Verdict |
|---|---|
| Report only the last few minutes | Simple, but a miss in the first hour would vanish from a report that looks complete. |
| Count lags in the nodes | A resent release could not be told from a first one after a kill, and *informed* needs all shards' logs. |
| Sum up the old part with the code that makes the report | Chosen. |

Every 15 s the tags that are over a minute old are counted into the budgets' figures, their slices are added into one, and their files of release times are deleted. For that, each block of samples
became a file. A test makes one report both ways and finds them equal.

Two things are given up. Work that is over a minute late may count as missing. And incidents cannot be summed without cutting the one that is going on, so their evidence is kept until there are 20,000
pieces of it, a few MiB; then it is grouped, and the 1,000 largest incidents are kept. The list of changes of leader still grows, by 40 bytes for each.

Five minutes of the port at scale 1 with `--verify` (four nodes, logs in memory, load average about 110) then checked 613 million messages with no violation, and were 99.999% on time. From the second minute on,
`up` held 84-88 MiB and its files 24-30 MiB. An earlier try was starved of processors, and is in [overload.md](overload.md). The 30 minutes were not run again.

A node's own `--measure` files are not trimmed: `sum-up` needs them whole.
