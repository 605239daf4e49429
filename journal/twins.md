# Two chains, and the first command counts

The rival to an [heir](heir.md) needs no detection: two machines run each stage. `./dev port --twins` is its cheap form, with no new protocol.

## What was built

Each machine has a second chain from sensors to drive, half way round the ring. Both are pinned, so they are certain to be apart and neither pays for an heir.

A single drive with two inputs would sit on one node, and fail with it. So there are two, as a vehicle would have two gateways, and the budget's `first_of` makes the report count each tag once.
Counting in the drives themselves would have needed no new key, but gives no informed share, and a killed process loses its counts.

## On one box

`./dev bench failover --nodes 8 --seconds 7 --port=--scale=0.16`, with and without `--port=--twins`. Logs were in memory, the shared box had a load of 40-50, and each is one run.

| Fault on one node | | Missed | Informed | p99.9, ms | Cores | Packets/s |
|---|---|---|---|---|---|---|
| None | heir | 0 | 100% | 7.5 | 2.64 | 18,000 |
| | twins | 0 | 100% | 3.9 | 3.85 | 24,800 |
| Paused for 300 ms | heir | 0 | 100% | 8.8 | 2.79 | 20,400 |
| | twins | 0 | 97.8% | 4.2 | 3.81 | 25,200 |
| 15 ms late for 2 s | heir | 0 | 100% | 14.9 | 2.55 | 19,000 |
| | twins | 0 | 94.1% | 26.0 | 4.19 | 26,400 |

Twins miss nothing and mostly have the shorter tail, for 37-64% more cores and 24-39% more packets. They are less informed, since a pinned chain is timed out for as long as the fault lasts.
That probably reaches the other chain through the yard, which both share: its own informed share fell to 97.1%. I did not try a second yard, so this column may be unfair to the design.

At scale 0.5 on the shared disk, with the box's load at 60-90, both failed, and twins far worse: 280,000-751,500 of 751,500 missed under five faults, against 19,000-115,000. That measures the box.
It shows only that twice the log runs out of room first.

The comparison on separate machines, which decides, is with the [heir](heir.md).
