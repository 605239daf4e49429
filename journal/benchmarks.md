# Benchmarks: one instrument for every shape and system

At first only the port had been timed, and its traffic is kind to us: every event falls on one of a hundred tags a second.
All figures here are single runs of 4 or 5 s, with logs in memory, on 12 cores of a 32-core virtual machine whose load average was between 25 and 115. They show ratios, not the product's speed.

## The scoreboard

The report of `tagwarden up` could not serve. It knows what is owed only from timers, so it cannot count a missing answer behind jittered or silent sources. It does not know what a right
answer is, and it cannot time another system. So each sink works out its answer from the seed and writes two bytes into a shared file in memory: the lag, or a mark for wrong or not owed.
A cell that stays zero is a lost answer, whoever was killed meanwhile. Counters in each process would have been smaller, but die with it and cannot tell a resent answer from a new one.

The price is ours to pay: the checks and the reactions together are 5% of the samples in a profile of `a`, and the file counts as the sinks' memory.

A first test of the checker gave a zone's sink the wrong machines, and expected wrong answers. On a loaded machine it found none, because every sum had timed out and a blind sum may
lack any report. That is a limit of the check, and the test now uses a shape that cannot time out.

## What ten times the size showed

| Shape | At a tenth | At its size | Cause |
|---|---|---|---|
| `hub` | | 2,000 sensors: 0% on time, p50 8.6 s | Each step went over all inputs five times. |
| `cycles` | p50 10 ms | 1,000 rings: p50 28-41 ms. 3,000: 7.8 s | `Frontiers::hear` 36% of samples, `Loop::Loop` 6%, `Exports::release` 4%: each searched all loops. |
| `history` | 0.05 s of CPU | 1.9 s | It formatted overruns before filtering them, and only the large run had many. |
| `check`, `plan` | 0.25-0.31 s | 3.6-4.2 s, for ten times the nodes too | No function has over 7%; METIS has 28%. Left alone. |
| `verify`, `replay` | 0.17-0.31 s of CPU | 3.6-6.4 s | Flat profiles. The large run also had more overruns to read. Left alone. |

The other shapes took at most 2.5 times the cores and 3.5 times the memory, and `publish`, `tail` and recovery at most 11 times as long.

[Wide fan-in and many loops](fan-in-and-loops.md) has the cures for the first two.

**What is linear and still dear.** A shard commits as soon as it has anything. With tags that do not line up, 25,000 messages a second took 3.5 cores and 31,000 packets a second, and ten times as many took 4.9.
Three fifths of the samples were in the kernel, most of them in waking threads. [Sealing](sealing.md#tags-that-are-not-aligned) has what was done about it.

## The peers

Each driver first ran badly for a reason of ours, which is why their packets are counted too.

| Peer | First | Cause | Then |
|---|---|---|---|
| Cyclone DDS | One packet for each message | `dds_write_set_batch` only reaches domains that already exist. | 56 messages a packet |
| Cyclone DDS | 5.3-5.5 µs a message, failing at 5,000 pipelines | A key for each source, which is the idiom but is not needed here. | 3.8 µs with no key, passing |
| JetStream | Stalled after 1,000 messages | The C client did not pass on an unlimited `MaxAckPending`, it seems. | A large number works. |
| HELICS | 25 s to start 8,000 federates | Its cores were made one after the other. | About 9 s on the same busy machine |

A restarted JetStream relay makes its consumer anew at the last acknowledgement. Otherwise new messages would come first, and a cumulative acknowledgement would pass over the old ones.
HELICS is release 3.6.1, built from source with the system's fmt and spdlog. Its callbacks may not sleep, so one ordinary federate on each core paces the sources, by a dependency that carries no data.

Some things count against us and were left so. Our CPU time covers the run's start and the peers' does not. We encrypt and they do not. `tagwarden up` reads our logs on the same ten cores,
which was 30% of all samples in `a`. Real-time priority, which would count for us, is off.

Debian's matplotlib removes Boost 1.81 when it is installed, so the plots come from gnuplot.

## First figures

One run each of `a`, on ten cores of that busy machine, with logs in memory. Our runs at 4.8 million and with 4 threads had real-time priority. They chose the settings, and are no result.

| System | Messages/s | On time | µs each |
|---|---|---|---|
| Tagwarden, a node per stage, 2 threads each | 3.6 million; 4.8 million | 100%; 98.9% | 1.08; 1.14 |
| The same at 6 million, four times | | 0% | |
| With 4 threads each | 6 million | 99.99% | 1.01 |
| Tagwarden, one node | 6 million | 100%, and 0% in an earlier run | 0.71 |
| Tagwarden, three copies | 1.5 million | 100% | 2.44 |
| Cyclone DDS | 1.5 million; 1.8 million | 100%; 97.6% | 3.8; 4.1 |
| HELICS | 600,000 | 51% at best | 15-17 |
| JetStream, one copy | 120,000 | 93-97% | 41-44 |
| JetStream, three copies | 60,000 | 99.9%, and 0% at 45,000 later | 90-120 |

Past its limit ours does not slow down gently: offered 6 million with two threads it delivered well under half, and held 1.5 GB. `Dispatch::route`, `MessageQueue::pack` and `Stepper::gather` then
lead the profile. A likely cause is that a stage which is behind goes on reading, so that its 10,000 queues leave the cache.

## A second look at what was steep

| | Finding | Done |
|---|---|---|
| `plan`, `check` | Ten times the machines on the same 100 nodes took about 10 times the CPU. With ten times the nodes too it was 9.5 and 17 times in two tries. | Nothing. |
| `verify`, `replay`, `history` | 16, 20 and 12.5 times by the clock. By profile samples on equal histories, 12.8 and 13.5: the same functions, waiting for memory once 15,000 federates leave the cache. | A replay fetches ahead. A later run gave 13.1, 11.3 and 8.3 times by the clock, and 13.5, 13.1 and 11.8 in CPU time. |
| The cost of a step | 71% of `Engine::record_effects`, the costliest function, was one read of the federate's spec. | A flag beside its other state. Two side-by-side runs of the port on one node showed no gain beyond their noise: 0.94 and 1.04 cores before, 1.01 and 1.00 after. |

Measured again with no further change, `verify` took 9.3 and 10.5 times as long on two machines, and `replay` 10.1 and 11.6. `cycles` took 3.5 times the cores for 3,000 rings as for 300, so it is not steep: it fills its one thread a node.
It was 100% on time on a quiet host, 97% on a second and 0% on a busy one. On the quiet one, `--threads 2` took its p99.9 from 37 to 22 ms.

## What the port did not show

Every command had been timed on the port or on pipelines. So 16 other shapes of file were planned at 3,000 and 30,000 federates or pairs, on 4 nodes, and on 30 and 300. Seven of them also went through `pack`, `init`, `up`, the readers and `change`.
The figures are single runs in CPU seconds, on a busy box. `./dev bench interfaces graphs` keeps most of these shapes.

| Command and shape | Before | After | Cause |
|---|---|---|---|
| `plan`, one chain | 0.09, 6.7 | 0.03, 0.23 | Each maxwait's explanation walked its whole path. Paths share their ends, and are now added up once. |
| `plan`, one ring | 0.28, 15 | 0.15, 1.5 | The same, and round the ring again. |
| `plan`, a hub on 300 nodes | 0.03, 1.6 | 0.03, 0.20 | Each move to an idle node dated every unit's price. After eight reviews of each, on average, the old order stands. The port never needs that many. |
| `plan`, overlapping `together` groups with `apart` | 0.06, 3.9 | 0.03, 0.22 | Each merge sorted all the groups gathered so far. The smaller set now goes into the larger. |
| `change`, many rings | 0.11, 4.5 | 0.08, 0.70 | Finding a channel's writer was a pass over the shard. |
| `up`, a budget for each federate | 1.5 GB, and out of memory at 8 GB | 30 and 131 MiB | Each budget had a counter for every possible lag. |
| `replay`, 500 and 5,000 pipelines | 0.13, 1.26 | 0.11, 0.83 | [A mapping for each large entry](verification.md). Half of the samples were the kernel's. Medians of seven, alternately. |
| `verify`, the same | 0.22, 2.12 | 0.19, 1.48 | The same. |

`pack` with 30,000 budgets on 300 nodes still takes 17 times as long as a tenth of both.
