# Why one-core machines missed

## The problem

On 100 one-core machines the port was 99.91% on time and 97.7% informed in calm, and 86% on time with 1% loss. [Scale](scale.md#what-is-left) blamed the network's silences, without telling their share from ours.

A throw-away build timed each batch from its seal to its release, each parcel from sending to reading, and each sleep past its end. All runs are single ones of 15 or 20 s.

## What the timings showed

- **The farm's own load decides much.** The unchanged build, which had been 97.1% informed on 16 machines, was 100% on time and informed on a quieter day. So only runs on one cluster, within minutes, are compared here.
- **On 100, the misses came from three or four machines.** Those were 65-80% busy against a median of 34%, and their hosts then withheld the core for 10-30 ms at a time. The ordinary wait for a second copy was 0.7 ms, and 2.1 ms at p99.
- **The stalls began every 2 s, on many machines at once.** The guess was snapshots or new segments. But runs that began at other fractions of a second had the stalls at other tags, and always on an even second of the wall clock.
  So it is something on the farm. It tips over the machines that have least room, and they take up to 0.9 s to recover.

Room on the busiest node was therefore the thing to buy, and most of its cost is packets.

## One batch on its way: removed

A small host kept one batch on its way to the copies, to [save packets](scale.md#what-the-machines-were-short-of). That adds up to a round trip to each hop.

| Longest wait behind the last batch | 4 ms, the old rule | 1.2 ms | 0.25-0.4 ms |
|---|---|---|---|
| 16 machines, scale 0.1, 1 ms of delay and 1% loss: on time, informed | 99.98%, 97.5% | 100%, 99.96% | 100%, 99.98% |
| The same: `yard` p50, timeouts | 87 ms, 1,976 | 73 ms, 2 | 69 ms, 2 |
| The same: packets/s at the median node | 7,400 | 8,300 | 8,300 |
| 100 machines, scale 1, calm: on time, informed | 99.65%, 97.3% | 99.85%, 98.4% | 99.93%, 98.6% |
| The same: packets/s | 4,260 | 4,240 | 4,410 |

It saved 4% of the packets when round trips were short, and cost the yard its budget when they were long. Its earlier gain was measured before one follower was fed in groups.
It is last in 75ef472 and removed by dc20f97, and with it goes the only rule that depended on the number of cores.

## Answers that are not acknowledged

After a loss every packet asked for an acknowledgement within 1 ms, so that the next loss would be noticed soon. That took the median node from 4,400 packets a second to 6,700.

A follower's receipt needs no such thing. If it is lost, the leader's own packet stays unacknowledged, and the leader probes. A follower that is probed now resends what is overdue (b1f67ee). That arrives when its own probe would have.
Between two couriers with 1% loss and 1 ms of delay, 20,000 requests and replies took 41,000 packets and not 61,000, and p99.9 was 5 ms against 5 and 8.

## Placing by packets

This was the large gain; [placement](placement.md#counting-packets) describes it. On one cluster of 100, in calm:

| | On time | Informed | p99.9 | Packets/s: median, most | Busy: median, most |
|---|---|---|---|---|---|
| By events | 100% | 99.93% | 18 ms | 4,590, 7,240 | 34%, 60% |
| By packets | 100% | 99.99% | 13 ms | 2,950, 4,440 | 26%, 50% |

With 1 ms of delay and 1% loss, the last two changes together took the packets from 6,700 and 11,000 to 3,600 and 6,400.

## Tried, and not kept

| | Result |
|---|---|
| Feed both followers at once under loss | 3-10% more packets. p99 of the wait for a copy fell from 6.6 to 4.5 ms on 16 machines, but more machines were throttled, and fewer decisions were on time at both sizes. |
| Seal less often the longer the oldest batch has waited, so that a throttled node recovers sooner | No gain: 99.97% on time against 99.98% under loss, and 99.99% against 100% in calm. |
| No real-time priority on one core | Half the wake-ups, 5-8% fewer packets, and under loss 99.98% on time against 99.92%. The farm's packets pass through a process on the same core, which the worker interrupts at each one. That is the farm's peculiarity, so it stays an option, `--no-realtime`. |

Having the follower forward a batch's messages would cut a hop from three crossings to two. It would need the follower to keep the links' sessions, and was not built.

## What is left

At 764d34f, 100 machines were healthy for five minutes, and through kills and pauses (figures in `git show 5b338eb4:docs/performance.md`).

- **Loss still fills the busiest machine.** It went from 5,300 packets a second to 8,700, and was throttled for most of the run. Timeouts add to that, since each ends the lease.
- **A link's first loss took 60 ms to repair** on links that speak ten times a second, the likely cause of the 11 timeouts on 16 machines. It has [since been cured](transport.md#the-first-loss-on-a-sparse-link) on one box.
- **A hop with 1 ms of delay takes 5 ms of the 5.5 that the yard gives it**, so a late first stage causes some timeouts further down. On four machines, each with a quarter of the whole port, the yard took 83 ms at the median and timed out in calm.
- **On 1,000 machines a few slow ones decide the result.** [Scale](scale.md#1000-machines) tells of those runs.
- **Four machines with 1% loss and 1 ms of delay keep the deadline, but not the informed share.** Each tick's burst is dozens of packets, so most hops have a repair, and the yard takes 83-86 ms. On one box, where a crossing costs nothing beyond the 1 ms, the same setting is healthy.
- **Scale 1 on 16 machines no longer collapses** (99.9% on time, from 22% on a busier day), but is not healthy. Its largest incidents were put down to the network, and were not traced.

With 8f43b70, which had leases, nine in ten of 100 one-core machines had from 0.7 to 1.5 times the packets that `plan` estimated for calm. The estimate has risen since.
