# Wake-ups

## The problem

Four nodes with three copies took six times the CPU of one node. Their threads woke 20,000 times a second, and on this virtual machine a wake-up and the little work after it
cost 50 to 100 µs. Billing's workers, with 0.2% of the bytes, woke 5,000 times a second, mostly for frontiers, and took 0.56 of 4.2 cores.

## Letting frames gather for a bulk worker

A worker whose shards all space their commits now sleeps for a third of that spacing before it listens again. Its timers still fire on time. Billing's workers then woke 2,300 times a second.
Side by side at scale 0.6, with logs in memory on a busy machine, the port took 3.74 cores against 3.90. That is one pair of runs.
The price is up to 3 ms more at each hop to such a worker.

## Letting parcels to a bulk shard gather

Later, billing's workers still took 0.37 of 4.5 cores, by a profile on a loaded host. Each tick of each realtime shard sent them a parcel, mostly of frontiers, and the commits that followed made more frames.
Links to hubs already had a spacing. Links from a realtime shard to a bulk shard that spaces its commits now have 100 ms, unless 16 KiB are waiting. The same profile then gave those workers 0.16 cores. That is one run of each. Side by side, the whole port took 5.18 and 5.24 cores with it, and 5.43 and 5.39 without.
A longer spacing of commits would have saved as much, but clients that publish to a bulk shard would wait for it at each receipt.

Without the naps, the same build took 4.59 cores against 4.25, in one pair of runs. So they stay.

## Feeding the third copy less often: built, and removed

A commit needs one follower. So the other got its entries once a heartbeat, and at once when an answer was 4 ms overdue; whichever answered first then became the prompt one.
The commit is "Feed the third copy once a heartbeat while commits are quick" (5a62a9e), and 2ecef60 removes it.

| Cores, with and without | |
|---|---|
| Before leases, side by side, scale 0.6, logs in memory | 3.72, 3.99 and 3.74, 3.87 |
| Before leases, alternately on an idle machine, scale 1 | 3.87, 3.85 and 3.94, 4.10 and 3.49, 3.65 |
| With leases, the same way | 2.49, 2.50 and 2.74, 2.72 and 2.64, 2.72 |

The guess was a tenth of the CPU. It saved 3%, and nothing once leases had followers write in groups anyway. Lag was the same. That does not pay for making a stalled follower cost 4 ms.
Packets were not counted. On one-core machines they proved to be what is scarce, and [a form of it came back](scale.md#what-the-machines-were-short-of) (e0db18f).

The first version held up to 32 entries whatever the shard needed. Under random faults (seed 791) leadership then never went back to the planned copy. It passed once the leader held back
no more than a quarter of what the shard needs, so the likely cause is that it trimmed what that copy still lacked.

## What is left

`--unaligned` is healthy, with a p99.9 of 5 to 6 ms, but takes 4.3 to 4.5 cores against 2.5 to 2.7. Its ticks fall at 200 phases, so its batches are presumably many and small. [Sharing batches](sealing.md#tags-that-are-not-aligned) did not help it.
