# Frontiers

## The problem

A receiver needs to know, for each input, the earliest tag that might still come. The port has 9,000 outputs that cross shards, most of which
move 100 times a second. A null message on each would be about 600,000 a second, beside about 400,000 real ones.

## What is sent

The planner lays out each link's channels so that outputs at the same place in the graph are neighbours. A parcel carries the frontiers that moved
as runs: first, count, tag. When a bank moves together that is one run. A laggard splits it in two. This is "one watermark and a list of laggards"
with no second mechanism for the list, and it also serves banks whose members have different phases.

In the first run of the port on 4 nodes, all link control came to 2.46 MB beside 429 MB of messages: 0.57%.

The work is still per channel at both ends. Only the bytes are per group.

## Frontiers are not logged

The first idea was to log each announcement, since it is a promise. But a frontier follows from three things that are already durable: the steps
taken, the ceiling of stamped ports, and other shards' promises. Any later leader can only emit less than those allow. So a batch with nothing but
frontiers is not written, and waits only for the batches before it.

The ceiling is logged 50 ms ahead. An idle shard with a stamped port then commits 20 times a second rather than 1,000, and after a failover
its first stamp may be up to 50 ms in the future.

## Loops

If outputs trigger one another round a cycle with only microsteps, each frontier justifies the next microstep of the other, for ever.

Each shard of a loop reports the earliest tag at which anything other than the loop can make a member emit, with counts of the messages that it has
sent to and received from each other shard. When the counts agree, nothing is in flight, and the least report bounds the whole loop. Frontiers jump to
that bound, and may creep only one stride past it. A loop in one shard is the same code with one report.

Link sequence numbers could not serve as the counts: they include traffic that is not the loop's, and would never agree under load.

The price is that a loop advances one distinct tag for each exchange, and solving it reads all of its members.
