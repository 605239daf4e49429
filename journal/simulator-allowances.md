# The simulator's allowances

The simulator fails a run in which a tag starts late with no cause that the manual allows, or in which a federation does not get well. Two commits, 6febe780 and 50647770, had added excuses to those checks.
[An earlier reading](simulator.md) found two of them still looser than the manual, and nobody had read the two on slow rings. A model that wrote none of them compared each with the manual, and narrowed it where the product passed.

| Allowance | Was | Verdict | Now |
|---|---|---|---|
| After a freeze | A whole maxwait | Too loose. The manual gives half the pause at most. | The lesser of a maxwait and half the time that has been lost since the tag. |
| After a fence | A whole maxwait | Too loose. The manual gives none. | None. |
| A message that waited for its receiver's freeze | Only for a federate with no timer | Too strict. A federate cannot start a tag at which it has no tick before that tag's first message has come. | For any tag that is not a tick. |
| A slow ring, when room is short, gives more time for a stop | To every federate | Too loose. A fence spreads only along links. | To the shards that are joined to the ring. |
| The same ring excuses a refused client | Every client | Too loose, for that reason. | The clients of those shards. |

The third was found by seed 89, which failed with the old check too. Its federate ticks every 80 ms. Another shard's message for the tag 5.956 s + 1 came 6 ms after a pause of 200 ms, and the step ran at once.
The product recorded that as `frozen`, as the manual says. The check saw a timer, and so expected the step within 1 + 5 ms of the thaw. This is the one change that excuses more.

With all five, seeds 1 to 3,000 and 1,000,000 to 1,001,500 pass. I did not break the product to see each narrowed check fail.

Three things are still loose. A ring excuses every shard that is joined to it in either direction, without asking whether each was really full. The times of messages' arrivals are the product's own record.
The grace after several freezes is reckoned from their sum, where the manual counts only two of them.
