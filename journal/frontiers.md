# Frontiers

## The problem

A receiver needs to know, for each input, the earliest tag that might still come. The port has 9,000 outputs that cross shards, most of which
move 100 times a second. A null message on each would be about 600,000 a second, beside about 400,000 real ones.

## What is sent

The planner lays out each link's channels so that outputs at the same place in the graph are neighbours. A parcel carries the frontiers that moved
as runs: first, count, tag. When a bank moves together that is one run. A laggard splits it in two. This is "one watermark and a list of laggards"
with no second mechanism for the list, and it also serves banks whose members have different phases.

In the first run of the port on 4 nodes, all link control came to 2.46 MB beside 429 MB of messages: 0.57%.

[The chorus](../examples/chorus) is the hard case, with silence on 99% of ticks. The plain set-up is the same module with a one-byte message on each of the 20,000 connections at each tick.
Both ran on 8 nodes with one copy, over TCP:

| | Bytes a tick to announce silence | Bytes a tick of data | Cores | Lag p50 |
|---|---|---|---|---|
| A null message on each edge | 71,800 | 3,800 | 1.89 | 2.6 ms |
| Frontiers | 2,000 | 3,800 | 1.06 | 1.4 ms |

That first run had 1.17 packets a tick on each link, and not one. The rest were acknowledgements, each woken by its own timer just after a parcel had left. They now wait up to 20 ms for a parcel
that goes their way, but only while such parcels flow, and never when they would open a window or end a stop.
With datagrams it was 1.33 again, as a third of the links had lost a packet while they opened and so acknowledged eagerly for 30 s. Such losses no longer count, and it is 1.000.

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
that bound, and may creep only one stride past it. A loop in one shard is the same code with one report. Counts that [never agree](bug-busy-loop-never-solved.md) were found later.

Link sequence numbers could not serve as the counts: they include traffic that is not the loop's, and would never agree under load.

The price is that a loop advances one distinct tag for each exchange, and solving it reads all of its members.

Two nodes, with a rally of three microsteps at each tick, for 3 s. The plain set-up is a throw-away patch that lets frontiers go round by themselves.

| | Rallies done | Progress bytes | Cores |
|---|---|---|---|
| Frontiers alone, a tick each 100 ms | 1 of 31: it never reaches the second tick | 1,007,000 | 0.87 |
| Reports, a tick each 100 ms | 31, with a lag of 0.5 ms | 24,600 | 0.04 |
| Reports, a tick each second | 4 of 4 | 5,400 | 0.02 |
