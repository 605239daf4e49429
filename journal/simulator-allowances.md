# The simulator's allowances

The simulator fails a run in which a tag starts late with no cause that the manual allows, or in which a federation does not get well. Two commits, 6febe780 and 50647770, had added excuses to those checks.
[An earlier reading](simulator.md) found two of them still looser than the manual, and nobody had read the two on slow rings. A model that wrote none of them compared each with the manual, and narrowed it where the product passed.

| Allowance | Was | Verdict | Now |
|---|---|---|---|
| After a freeze | A whole maxwait | Too loose. The manual gives half the pause at most. | The lesser of a maxwait and half the time that has been lost since the tag. |
| After a fence | A whole maxwait | Too loose. The manual gives none. | None, which was [wrong](#the-grace-after-a-fence). |
| A message that waited for its receiver's freeze | Only for a federate with no timer | Too strict. A federate cannot start a tag at which it has no tick before that tag's first message has come. | For any tag that is not a tick. |
| A slow ring, when room is short, gives more time for a stop | To every federate | Too loose. A fence spreads only along links. | To the shards that are joined to the ring. |
| The same ring excuses a refused client | Every client | Too loose, for that reason. | The clients of those shards. |

The third was found by seed 89, which failed with the old check too. Its federate ticks every 80 ms. Another shard's message for the tag 5.956 s + 1 came 6 ms after a pause of 200 ms, and the step ran at once.
The product recorded that as `frozen`, as the manual says. The check saw a timer, and so expected the step within 1 + 5 ms of the thaw. This is the one change that excuses more.

With all five, seeds 1 to 3,000 and 1,000,000 to 1,001,500 pass. I did not break the product to see each narrowed check fail.

Three things are still loose. A ring excuses every shard that is joined to it in either direction, without asking whether each was really full. The times of messages' arrivals are the product's own record.
The grace after several freezes is reckoned from their sum, where the manual counts only two of them.

## The grace after a fence

Seed 1000411 failed at d1e11fa6. Its fence was lifted at 9.012 s, and a federate with a maxwait of 25 ms timed out a dead sender at 9.037 s. The product has given that maxwait since 6febe780, but the manual left it out, and the check had been narrowed to the manual.
Few seeds notice, since the check does not know when in 250 ms the fence is reviewed, and the grace usually fits in that.

| Option | Result |
|---|---|
| Take the grace out of the product | 100 cramped seeds pass, with as many tardy messages as before, so it looked useless. But a receiver with a maxwait of 500 ms, whose sender stood at the same fence, timed out 3,764 saved messages. With the grace it times out none. |
| Put it in the manual and the check | Chosen. The check is wider by one maxwait, for federates with inputs only. Two `Fence` tests in tests/recovery hold what the grace is for, and when it ends. |

## Four more seeds

Seed 5320054 failed at d1e11fa6: a sink's step was 4 ms past its maxwait, and its entry stayed open for another 1.7 ms. That looked like a false alarm, since the step itself began in time.
But a federate's latest start is at most its shortest `absent_after`, and work that is 5 ms past its latest start hurried no entry. So a guard with an `absent_after` of 20 ms and a maxwait of 31 ms had its timeouts out at 35 ms, with the cycle.
A step whose maxwait has just run out now counts by that. The check is unchanged.

Seed 1310107 failed at bef43b7e, in the comparison of a log's count of bytes with its disk. The check waited until no trim was under way, and only then polled the log, which brought news of the next trim. It now polls first.

Seed 2000320621 failed at d1e11fa6, since its federation went on 1.5 s after a complete stop. A retired node had started just before the stop, and found the deciding shard only afterwards. A real coordinator repeats the stop's end until the nodes have exited, which keeps such a start from counting.
The simulated one did not, while the run waited 2 s for a subscriber. It now does.

Seed 325224 failed there too, with two empty disks. One copy had set its unwitnessed log aside, and 7 ms later the simulator wiped another. The shard rightly asked for a vouch. The simulator is meant to make one copy forget at a time, and now counts a log that is set aside.

## A shard that has spent a reader's allowance

In the seeds with [allowances](allowances.md), an overrun is excused as `capped` while the log says `Held`, if the shard has a reader with an allowance and no gap. A model that did not write this found it narrow, with one weakness: it takes the product's own record, and never checks that the allowance was really spent. So a needless pause in such a shard would pass.
