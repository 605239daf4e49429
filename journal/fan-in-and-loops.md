# Wide fan-in, and many loops

## The problem

The [ordering core](ordering.md) read all of a federate's inputs at each visit, on the guess that wide federates get their inputs at one tag, as the port's do. The [benchmarks](benchmarks.md#what-ten-times-the-size-showed)
showed the price. A hub of 2,000 sensors with unrelated tags had nothing on time, and a p50 of 8.6 s. And 3,000 rings had a p50 of 7.8 s, since each report searched all of a shard's loops.

The figures are single runs on a busy machine, by the method given there.

## Fan-in

Three designs were weighed on paper. A heap of the inputs' next tags costs a push and a pop for each message, which would slow the port's zones, where all inputs share a tag.
A list of the events that are ready, refilled by one pass, helps the engine but not replay or recovery. A tree of *lower bounds* over blocks of 16 inputs needs to hear only of a new message, since
`known` and a queue's first tag otherwise only rise, and where all inputs share a tag it is one pass, as before. With it ("Find a wide federate's next event without a pass over its inputs", 2db4fc4) `hub` had a p50 of 4 ms, and later 1 ms.
The random federations of the tests have little fan-in, so it was also built once with a tree for every federate and blocks of one: 2,000 seeds against the sequential reference and 1,000 in the simulator passed.

A federate with a timeout pending at first still took three passes at each tag. Those use the tree too (46cab93), which was checked in the same way and not timed.
An output that is in a loop, or that only some inputs trigger, still takes the pass.

## Loops

With a binary search and one pass to set them all up ("Make many loops cost in proportion to their number", a33fcc9), 1,000 rings went from p50 28 ms and 1.94 cores to 16 ms and 1.35, back to back.
3,000 still overload one thread a node. The profile is now flat: each ring still makes and sends whole reports of its own.

Each ring was also a dozen pieces of heap, and its reports took 8 bytes a count. One piece and varints (d2b2dbf) took 3,000 rings from 263 to 192 MB/s, and their worst lag from 3.4 to 2.1 s. They still overload.

Reports were then still about three fifths of a worker's samples. Each was two vectors that were copied four times, and hearing one made the shard work out its own again. A loop now keeps them in one table, and what it hears is only solved.
Alternately on three seeds, with logs in memory on a busy box, 3,000 rings on four nodes were all on time:

| | Cores | p50, ms | p99.9, ms |
|---|---|---|---|
| Before | 1.17, 1.17, 1.18 | 13.1, 13.2, 13.5 | 25, 31, 34 |
| After | 1.10, 1.09, 1.03 | 11.7, 12.5, 11.5 | 26, 22, 22 |
| 6,000 rings, one run each: before, after | 2.10, 1.86 | 26, 21 | 53, 41 |

That is less than the profile promised, so its samples were probably waits for memory that other lines now have. A table in place of the search for a report's links changed nothing, and was dropped. The cost is linear: 300 rings take 0.35 cores.
What is left is the number of reports. Only those of a token's last lap can move the bound, but no shard knows that a lap is the last, and holding a report back would delay the next tick's frontier. That was not built.
