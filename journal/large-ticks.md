# What limits the load beside Cyclone DDS?

The aim is twice the load of Cyclone DDS on the same ten cores, with three copies, logs in memory and syncs of 1 ms. **It is not met: the two carry about the same.**

## DDS had been given too few processes

The benchmark ran DDS with two processes for each stage, and it had last been tried only up to 2.1 million messages a second. With three it is better. So the search now tries a second width for each system, and prints the load that failed beside the one that passed.

These are three runs of 4 s each at 44a0c80a, on a quiet machine, as `./dev bench peers SYSTEM --only a --size N --width N --data /dev/shm --sync-ms 1`. A run passes at 99.9%. The machine got faster from the first round to the last.

| System | Width | Million messages/s | On time, % | Cores |
|---|---|---|---|---|
| DDS | 2 | 2.4 | 96.7, 99.91, 100 | 7.4-8.2 |
| DDS | 2 | 2.7 | 9.0, 75.8, 100 | 7.4-8.8 |
| DDS | 3 | 2.4 and 2.7 | 100 in all six | 7.0-8.5 |
| Tagwarden | 2 | 3.0 | 98.7, 100, 100 | 5.3-6.8 |
| Tagwarden | 2 | 3.6 | 0, 88.4, 47.7 | 7.0-8.1 |
| Tagwarden | 3 | 3.6 | 5.4, 39.0, 100 | 7.4-9.0 |
| With instalments | 2 | 3.6 | 0, 0, 81.0 | 7.9-8.6 |
| With instalments | 2 | 4.2 and 4.8 | 0 in all six | 8.4-8.7 |

DDS was not tried above 2.7 million there; [the whole search](#the-whole-search) came later. At 3.0 µs a message, ten cores bound it at about 3.3 million.

## Sealing a large tick in instalments, removed

A shard runs a whole tick, then commits it, and only then does the next stage begin. So the median lag is 19-28 ms at a load that leaves cores idle, and we guessed that this chain was the limit.
3f28500d sealed a running cycle's batch at every 128 KiB, so that the stages overlap. On a busy machine, with 5,000 pipelines on one thread, the best medians were 17 ms at 256 KiB and 12.5 ms at 128 or 64 KiB. Without instalments 4,000 pipelines already took 19 ms.

The guess was wrong. By 3.6 million the processors are the limit too. Instalments made 17-21% more packets there, took more CPU and passed no run. The port's cores did not change (4.1-4.8 against 4.0-4.8). 7eb1e760 took them out. They may still pay where cores are plentiful and one tick is large, which we did not measure on a quiet machine.

## Where the time goes

Shares of all samples in one run of 10 s at 2.4 million, on a busy machine:

| Part | Share |
|---|---|
| The workers' own code, where no function has 2% | 26% |
| Getting pages for the logs' files | 20% |
| The workers in the kernel | 11% |
| The report of `up`, which reads the logs on the same cores, and the nodes' main threads | 11% |
| The workers' copying and allocating, encryption, and clock readings | 5%, 5%, 3% |
| The rest, mostly writing the logs and deleting them afterwards | 19% |

Twice 2.7 million allows 1.85 µs a message for everything, with no core ever idle. The nodes alone take 1.8-2.3 µs.
Roughly half of the time goes with the bytes. A pipeline's three messages then put seven payloads in the logs, and each log has three copies: one as each is sent, one as each arrives, and one for the sink.

## Sharing a payload within its batch

A payload that is logged costs about 0.4 µs in all: it is copied, encrypted and sent twice, and checksummed and written three times. Three of a pipeline's seven repeat one that the same batch has just logged.

| Option | Verdict |
|---|---|
| Compress each entry | Not built. Every federation would pay for it, and every reader of a log. |
| Find equal payloads by a hash table in the writer | Not built. It costs a miss of the cache for each message, shared or not. |
| Point to a payload in an earlier entry | Not built. Trimming, thinning and every reader rely on an entry standing alone. |
| Let any number of records share one payload | Not built. An entry of 100 KB could then hold 128 MB of messages, and the limits on parcels go by an entry's size. |
| **Each channel remembers where its last payload lies, and one record may share it** | Kept. The writer compares the bytes, so a wrong hint costs only the gain. |

A reference takes five bytes. Two runs each at 3.0 million on a quiet machine, in turn:

| | Cores | Median lag, ms | MB/s on loopback |
|---|---|---|---|
| Before | 6.67, 6.24 | 26.2, 23.9 | 1,169, 1,161 |
| Sharing | 5.79, 4.96 | 23.0, 19.4 | 841, 799 |

Every sink gains. **The other two payloads are saved only because these relays pass their input on unchanged**, as a router or a filter does. The port's federates do not, so it saves only on its commands, which are about 5% of its log.

## A late shard stayed late

We expected sharing to carry 3.6 million, since 3.0 left four cores idle. It had nothing on time there, in any of 15 runs. Their bytes showed why: a pipeline took about 1,150 on loopback, where a punctual run takes 800.
A run's first ticks are 40 ms late or more, while memory is first touched. A late shard took in all of its parcels at once, and sealed them before their steps ran. So it shared nothing, and it copied each message into a deep queue. That cost more than the cores had left, and it never caught up.

Now a link's next parcel waits while the shard runs one of 2,000 messages or more, and the batch stays open while those steps share.
Nothing times out while a parcel waits, and a deadline that passes lets all of them in. A link waits 4 µs for each message at most, so other work cannot starve it.
Lowering a swamped shard's 50 ms of reading ahead would have been less code. It was not tried, since a wide federate's recovery from an outage rests on that figure.

These are single runs of 4 s with one thread for each node, on a busy machine, timed from the first tick:

| Pipelines | Before: median lag in ms; MB/s | Sharing | And one parcel at a time |
|---|---|---|---|
| 5,500 | | 19; 437 | 23; 437 |
| 6,500 | | 30; 584 | 23; 516 |
| 7,000 | 900; 845 | 196; 751 | 24; 558 |
| 7,000 | 410; 895 | 90; 699 | 158; 614 |
| 8,000 | 740; 976 | 835; 927 | 159; 694 |

We also tried idle priority for the report's reader and for the threads that reserve segments, unreserved segments, huge pages, link-time optimisation, and instalments at the sources alone.
None got a run at 3.6 million out of that state, so those runs say nothing about their gain in a punctual one. None was kept.

## The whole search

709ce8c1 is from just before both changes, and 6446e383 has both. They ran in turn on one machine, whose host withheld 25, 17, 6 and 1 s of processor time around these four searches.

| | Width | Million messages/s | Failed at | Most cores |
|---|---|---|---|---|
| 709ce8c1 | 3 | 2.47 | 2.70 | 7.2 |
| 6446e383 | 2 | 2.99 | 3.31 | 6.0 |
| Cyclone DDS | 4 | 2.73 | 3.02 | 8.4 |
| 6446e383, on the disk | 3 | 2.02 | 2.20 | 5.1 |

So the two changes gained a fifth there. But the earlier build had passed 3.0 million on the quiet machine above, so the machine decides as much. DDS gained again from a fourth process, and a fifth was not tried.
On the disk we estimate that the logs took 0.6 GB/s, of the 1.4 that `dd` wrote.

**The tail is now the limit, before the processors.** At 3.3 million the nodes took 6.5 cores, the median was 29 ms, and 6% were late. Four stages that each run a whole tick before they commit leave about 10 ms for any stall.
Two runs past the limit with three threads, one in memory and one on the disk, still fell into the state that shares nothing. We did not trace why. Instalments may be worth another trial, now that cores are left.

The port ran twice with each build. The second pair was in the contended stretch.

| On time, %; cores | 709ce8c1 | 6446e383 |
|---|---|---|
| Calm, 4 nodes | 100, 100; 4.08, 4.10 | 100, 100; 3.99, 4.51 |
| Every node killed for 3 s | 46.8, 30.4; 4.2, 4.8 | 44.3, 39.4; 4.4, 4.7 |
| Scale 3 | 100, 69.2; 15.3, 18.9 | 100, **15.3**; 15.5, 21.8 |

It gained nothing. At scale 3 the later build was worse in both pairs, with a p99.9 of 23 ms against 16 in the first. Two pairs on that host neither show a regression nor rule one out.
By its plan, a shard there gets about 1,000 messages in each tick over ten links, so its parcels should wait only once it is already late.

## The floor

One profile of the later build, at 1.8 million messages a second on a busy machine:

| Part | µs for each message |
|---|---|
| The engine, links, sinks and users' code, where no function has 6% | 0.55 |
| Pages, checksums, copies and writes for the logs | 0.25 |
| The cipher, the workers' copies and the kernel's network | 0.25 |
| The report of `up` | 0.12 |
| Wake-ups and the rest | 0.14 |
| Clock readings | 0.06 |

At that price ten cores that were never idle would carry 7 million. Twice DDS's load would take three quarters of them, where the deadline now fails at two thirds. The machine of the search took about 1.6 times as long for each message, and could not carry it at all.
Reusing segments would spare the 0.15 µs for pages, but a run of 4 s ends before the first trim.
