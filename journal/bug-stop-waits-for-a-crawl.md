# Two stops that waited beside a cycle

## `stop` waited past its `--timeout`

**Found by** a model testing under load from outside, as `nanosecond-cycle`.

**Cause.** The timeout counts from the last headway, and any gain was headway. A cycle with `after = "1ns"` gains some microseconds at every look, so a stop that was 8 s ahead would have taken hours.

**Fix.** A gain counts if it is at least a 100th of the time since the last one, or 1 ms, or if the shard's queues have shrunk. So a dense backlog and slow steps are still waited for. The cycle's stop now ends as `suspended`, and nothing saved is lost.
The cycle still falls behind, for [the reason that was given](bug-nanosecond-chain.md), so its known issue stays.

**Test.** `StopTally.TagsThatCrawlAreHeadwayOnlyWhileABacklogShrinks`.

**Cost.** A finite run of actions that is a hundred times slower than the clock needs a longer `--timeout`. A cycle that is only fifty times slower is still waited for.

## Seed 611254

**Found by** the simulator: a federate that only feeds a ring across shards still worked 30 s into the stop. Closes `stop-waits-beside-a-cycle`.

**Cause.** The check was wrong. The ring ran at a tenth of the clock's pace, and its shards were at their quota of 48 KiB. In every line of the trace the feeder was 1 s ahead of the ring, which is where the manual puts the fence, and the stop was complete at 191 s.
The check allowed for the fence only in cramped seeds, but an eighth of the others have that quota too.

**Fix.** In those, a ring earns time for its senders only at steps when its own shard's log is at the quota. The product is unchanged.

**A regression.** A model testing the fix found that a backlog which first grew was compared with its earlier size, so `stop` gave up while it shrank (`stop-gives-up-on-shrinking-backlog`). Growth by over 64 KiB now moves the mark too. The same test has that case.
