# Why 3,000 vehicles collapsed

## The problem

By the costs at half size, the calm field port needed 27 to 28 of 32 cores. Yet it was 9 to 33% on time, its slowest commands took over 30 s, and it did not stop. [Two](shedding.md) [earlier](full-hosts.md) entries had guessed at causes from smaller models.

**Method.** `./dev port --field --nodes 8`, with logs in memory and syncs of 1 ms, on 32 cores. A throwaway sampler read every thread's running and waiting time each second, beside the decisions of that second. `perf` gave stacks and the scheduler's events.
Each figure is of one run unless it says otherwise, and one build's cost moves by about 8% from minute to minute. So only the large effects are firm.

The start was not the cause: 27,000 handshakes were over in 7 s, and 20 cores then stood idle. With no surge at all, one run collapsed at its first tick. Another was on time until the surge.

## First cause: a convoy at a lock

Once vehicles were late, their threads spent 30% of the host on being put to sleep and woken. They still took nine cores after the nodes had gone.
The pool of [dense memory](dense-vehicles.md) had one mutex for the process. A punctual vehicle hardly uses it, but one that looks for its leader makes and drops calls. That mutex passes on priority, so the kernel hands it to a sleeping waiter, and the thread that let go must queue for its next block. Once two threads have met there, every use costs a wake-up.

Blocks are now given back and taken with no lock. With that alone, calm was 100% on time, the surge 63 to 77%, and the stop clean.

## Second cause: the kernel's share for normal threads

The port still had two states. In calm, with seven cores idle, starting a profiler could tip it into the bad one for many seconds. There the workers took 12 to 13 cores for 8, their logs 2.6 for 1.5, and the fail-safes 1.2 for 0.1. All of that came of timeouts. But threads waited for a processor only 4 to 10% of the time, which could not explain them.

The commands' ages did: 10 to 25% were over 75 ms old, and few lay between that and 45. The scheduler's events showed real-time threads, fail-safes among them, standing for 50 ms behind normal ones, about 30 times a second.
Since Linux 6.12, a processor on which normal threads have starved for most of a second serves them for 50 ms in one piece. Threads that were queued there were not moved. Each such stall silences 100 vehicles or a shard, the timeouts keep the host full, and so normal threads go on starving.

The [rest gap](full-hosts.md) prevents that if it gives them over a twentieth. But it opened only for a thread that itself waited an eighth of the time, took a second to get that wide, and then went on to 12 ms. One run forced another gap for each of its surges:

| Gap, in ms | On time in the surge's three seconds | Afterwards |
|---|---|---|
| None | 84, 46, 53% | Still 67 to 73% after 3 s |
| **3 in 40** | **99.7, 99.6, 99.7%** | 99.99% at once |
| 2 in 20 | 99.8, 99.5, 99.4% | 99.98% |
| 4 in 40 | 97, 99, 94% | 99.9% |
| 3 in 20 | 89, 43, 62% | 95% |
| 5.5 in 40 | 76, 73, 68% | 89% |

With 4 in 40, the longest wait of a real-time thread in a second of the surge was 15 ms. A gap that is forced in calm costs 0.005% of the decisions, so it opens only on need: after 0.1 to 0.3 s of starving, for any thread that waits over a 64th of the time. It no longer widens.
In a later run, 2 in 40 was too little (87 to 96%), and 1.5 in 20 no better than the one chosen.

## What made room

| Change | Gain by itself, in calm |
|---|---|
| A parking vehicle asked each shard for forgotten seats over a new TLS connection. It now uses the tunnels that it has. | Calls fell from 250-500 a second to about 25. Their handshakes had been 0.6 cores of the vehicles' real-time threads, and 0.7 of the listeners. |
| The thread that shows how long normal ones wait is woken only when its answer can matter. | 7,000 wake-ups a second, or 0.2 to 0.3 cores, by the profile. |
| An edge's clients are in dense memory, and its socket leaves the epoll set while it is busy. | About 5.1 to 4.7 cores for the edges. The two were not timed apart. |
| A thread that lets packets gather stretches its turn by twelve times its wait for a processor, to 2.5 ms at most. | Vehicles 10.4 to 9.3 cores, edges 4.7 to 4.2, workers 8.5 to 8.0. |

A wake-up costs 15 to 50 µs on this host, and the port makes 150,000 a second. So turns of 2 ms in place of 1 saved about three cores, but calm then fell to 99.997%, since less time is left to repair a loss. Hence the stretch follows the need.
An edge's tick is now 12 to 14 µs in calm, and 15 to 16 in the surge. Two thirds of that is the kernel's, and half is `sendmmsg`, which on loopback also delivers.

## Where that leaves it

| Build | Host | On time | Also |
|---|---|---|---|
| 410dc3ca6, with and without the surge | Quiet | 69%; 7% | p99.9 of 28 and 32 s, and no clean stop |
| The changes above, for 61 s, with another gap in four of its six surges | Quiet | 99.3% | The two surges with the chosen gap had worst seconds of 99.99 and 95.6% |
| With cheaper vehicles and workers too, for 12 s | Other work took about 6 cores | 90.0% | 70% informed, and a clean stop |
| 0c3f606d6, for 12 s | Quiet | All but 2 of 2,970,000 | 99.86% informed, 45 fail-safe stops, p99.9 of 29 ms, and 14.2 + 9.3 cores |

The margin is thin. The surge leaves 1.5 to 2 cores idle, and when none is left, half of its decisions are late. That is worse than in proportion: each gap ends in a burst, and timeouts and fail-safes still cost about three cores. The port is back to 99% within about two seconds.

**A fleet that returns is still slow.** With every node down for 6 s, 3,000 vehicles were 52% on time 2 s after the restart, and 72 to 81% from 4 s until the run ended at 9 s. Other work may have shared the host.
Calls kept coming at 3,000 to 7,000 a second, far more than the vehicles need, and listeners turned some away. In a quiet run, whose decisions were not recorded, they had fallen to 1,000 after 10 s. Who makes them was not traced.
A silent seat is dear, too: with half of the fleet away, the workers took 12 cores.

**A surge is still not confined.** At a quarter of the size with a surge of 25, and compilers on the same host, the other zones were 90.9% on time over the run. The busiest worker was 93% full, and nothing was missed from 0.3 s after the surge.

**Not run:** a shortage of exactly a fifth of the cores, and the stop on three cores that are asked for twice what they can carry, which the wider gap had been built for.

## What gained nothing

| Tried | Result |
|---|---|
| The programs' code on huge pages, with all heaps | Vehicles and workers were unchanged. The edges fell by 0.3 cores, which led to packing their clients. |
| Workers that nap before they listen | 1 ms changed nothing that showed in calm. But of ten overloads of a second in one run, the two with naps of 1.5 ms were the only ones to end cleanly. That was before the narrow gap, and was not followed up. |
| No entries off the grid | It did not end the bad state. |
| Syncs above edges above workers | Worse, 51% against 79%, but other work spoiled both runs. |
| Other compiler flags, or another allocator | Not built. The libraries are linked statically and without semantic interposition already, and `malloc` and `free` have under 3% of the profile. |

## Wrong guesses

- That the gap had lowered the full size. With the first cause mended, a run without it was worse.
- That threads were simply too many. About 110 real-time ones are at work, and half of their waits are under 0.1 ms even in the bad state.
- That real-time throttling was off, since `sched_rt_runtime_us` allowed everything. The share for normal threads is another mechanism, which that setting does not show.
