# The price of a vehicle's turn

## The problem

With 3,000 vehicles the host was about five cores short in the surge, and the vehicles' processes took the largest share: 36 to 38 µs for a calm tick, and 47 to 53 for a surging one. The aim was 23 and 30.

**That aim is missed.** A calm tick fell by 19% where the two builds ran side by side. At full size it still takes 34 to 40 µs.

## Where a tick goes

This machine counts neither cycles nor cache misses. So a throwaway patch timed each visit of a thread with 100 calm vehicles, with the packing described below. The unit is µs, and the tick took 26.8 on that thread.

| Visit | For a tick | Its fetching ahead | The first vehicle of a turn | Later ones | Later ones, with no fetching ahead |
|---|---|---|---|---|---|
| Stepping: the readings are made | 1.8 | 0.4 | 4.3 | 1.5 | 3.4 |
| Writing and sealing | 1.4 | 0.4 | 4.0 | 1.0 | 2.3 |
| Sending, once the radio lets go | 6.2 | 0.2 | 12.1 | 6.8 | 7.7 |
| Reading the socket | 4.4 | 0.1 | 7.5 | 3.6 | 4.0 |
| Opening | 3.0 | 0.7 | 5.9 | 2.8 | 5.5 |
| Obeying | 1.6 | 0.3 | 5.1 | 1.4 | 3.5 |
| `epoll`; the alarms; Asio | 1.0; 1.0; 0.6 | | | | |

A visit does whatever else its tunnel has due, so the rows overlap a little.

- **The kernel takes over half**, in one `send` and one `recvmmsg` for each datagram. No call finds nothing.
- **A turn has a price of its own.** The first vehicle of each kind of visit pays 21 µs in all for cold code, and the sleep and the wake-up take about as much. A hundred vehicles share that ten to a turn.
- **Fetching ahead still pays.** Without it the thread took 33.0 µs.
- **A wake-up of another thread costs about 55 µs**, and the spools and the canary had five a second for each vehicle.

## What was changed

`./dev port --field --scale 0.25 --nodes 1 --vehicles 4 --seed 5 --for 12s` ran on six cores of a host whose others were compiling. Each process had 188 vehicles and a build of its own.
There were four runs, so that each build had each process's zones once. Each row includes those above it.

| Build | Calm: the mean µs for a tick, and the range | Its own gain | In the surge |
|---|---|---|---|
| Before | 29.3 (25.8-33.0) | | 39.5 |
| A surging scan takes two datagrams, and more of a tick's memory is packed | 27.9 (25.0-31.7) | 5% | 36.2 |
| A spool's routine promises are made on its client's thread | 26.2 (23.7-29.3) | 6% | 37.1 |
| One thread for the 188, and not two | 23.6 (21.3-25.5) | 10% | 33.7 |

In calm the order was the same in every run. **The surge's figures are rough**: three of the four runs missed decisions then, and were 88.3 to 99.3% on time. The last build had 188 surging vehicles on a thread, which may be why, and the port does not allow that.

**The scan.** A piece left room for the longest head that a tick can have, and so held 1,090 bytes. A surging scan with its pose and echoes has about 2,250, so every second scan took a third datagram for its last 70.
A piece now holds 1,144, and one that no longer fits beside a head is repeated in halves. By that count a surging vehicle sends 3.75 datagrams in a tick, and not 4.1. This was not timed by itself.

**The packing.** The watchdog lies inside its roamer, a line's bytes and pieces are in dense memory, the rehearsed radio has no queue of its own, and the threads of a process no longer share one lock against `fork`.

**The spool.** Its thread woke twice a second only to promise silence. An alarm on the client's thread now does that, if the last promise is saved and nothing else is due. Otherwise it wakes the spool's thread, which waits and reports trouble as before.
A publisher also no longer wakes a waiting caller just because it has sent a frame. Together these halved the wake-ups of the vehicles' other threads.

**The threads.** [200 on a thread once failed](seat-core.md#what-failed), at 45 µs each and with surging ones among them. The port now fills a thread by load: 200 calm vehicles, or 100 whose readings triple.
This spares only a host that simulates many vehicles. A real vehicle has a thread to itself.

With all of this and the [full size's other changes](full-size.md), one more run of that command took 22.9 to 23.8 µs in calm, and 30.5 to 41.7 in the surge, which gave each process two threads. It was 99.94% on time and 96.8% informed, with 2,535 stops. Those misses were not traced.

## Wrong guesses, and what was left

- I added up the misses that a profile showed, and expected 10% from the packing. The first comparison showed none, and later ones 3 to 6%.
- One run at full size seemed to give 20% for fuller threads. The host had collapsed, and the script that sampled it was starved, so that figure is worth nothing.
- Turns of 2 ms saved 6% of the thread in one run, and cost each decision about 1 ms. They are better kept [for a host that is nearly full](full-size.md).
- A vehicle could hold its readings until a tag needs them, which [blind pacing](ticks.md#every-datagram-beyond-two) did not do. But its zone and its guard have unrelated phases, so two of three poses would still go at once. It was not built.
- Starting the radio's delay from the kernel's stamp on a datagram would often spare a visit. It would also shorten the delay by half a turn, which makes the port easier. It was not built.
- **A late tick still costs more.** Each lapse wakes the timekeeper and a crew. In a run at full size with 80,000 stops, those took 2.6 to 3.7 µs of each tick in the surge, against 0.3 to 0.7 where there are none. Letting lapses gather for longer would delay a fail-safe, so it was not done.
- The needless fail-safe stops were not worked on.
