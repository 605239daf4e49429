# A vehicle's cost

## The problem

With [the first edge](edge.md), 1,500 vehicles on bad radios did not fit on 32 cores. At 300 vehicles on a busy host, one tick of one vehicle took 48 µs in the edge and 126 µs in the vehicle's process, and 4.3 datagrams counting the nodes' own. A probe with no product code takes 10 µs on each side, and two datagrams.

Half of both profiles was the kernel. The rest was flat, and its top was functions that only follow a pointer, such as the check for a lapsed certificate. So the levers were packets, wake-ups and cache misses. This machine cannot count instructions or misses.

## Repeats

At 1% loss a zone needs three tries for each reading, and a fleet needs four or five for each command.

| Option | Verdict |
|---|---|
| Acknowledge each packet within 1 ms, and repeat after a round trip | What there was. It doubles the packets. It stays for a client that waits for answers. |
| Send everything twice | On paper, as many packets for only two tries. |
| Repeat what is unacknowledged in the next packet, and nothing else | Free, but the tries are 10 ms apart. A command that leaves 25 ms after its tag has two at most. |
| The receiver asks when a packet misses its beat | On paper it gains 2.5 ms on the next packet, and commands have no steady beat. |
| Repeat in the next packet, and three times more at the last moment that is still in time | Built. |

Each packet says how long its acknowledgement may wait, so one of its own is sent only when no packet goes back soon enough. The subscriber states the deadline, since the shard knows no watchdog's. The edge reads the tag from the frame, and has the time from the pings that it passes on.
A message that is late already is not hurried, or overload would feed itself. The three last copies leave together, so a burst of loss would take them all. Bursts were not tried.

On a simulated clock at 2% loss, 25,000 ticks took under 2.3 datagrams each, and all came in time. With 100 real vehicles and one node it is 2.32, with their spools, clocks and second seats.

Two guesses were wrong. A frame of several packets cannot ride on the next, so it had only its last chance. And a watchdog takes the worst of its doubt about the time, so a command is due one crossing sooner than its deadline says.
Both were mended together, with the port's `delivery` raised from 3 to 6 ms. In one run each of 100 vehicles on three nodes, fail-safe stops went from 60 to none, on time from 99.976 to 100%, and informed from 94.3 to 99.1%.

## Processor time

Single runs of the field port on three nodes, at a load of 38 to 61, in µs for a vehicle's tick. Such runs differ by a fifth or more, and the first was starved of processor time.

| After | Vehicles | Edge | Vehicle | Its wake-ups | Datagrams, with the nodes' own |
|---|---|---|---|---|---|
| Nothing | 240 | 53 | 102 | 1.24 | 4.8 |
| Repeats that ride, and one link that keeps the clock | 150 | 44 | 141 | 1.22 | 3.1 |
| The two changes below | 250 | 33 | 76 | 0.53 | 3.8 |

- **The edge.** A tunnel's queues, ranges and calls lie in one piece of memory, which is fetched a packet ahead. Frames are read in place, due times are one array and not a heap, and the counts that two threads share change once in 4 KiB.
- **The client.** Its thread works in turns, with one timer and its own set of sockets. Before, each wait for a datagram was a system call, and each alarm an allocation. A link's alarm is put off by each frame, and a watchdog's by each second command, so neither rings under traffic. The port then put 125 vehicles on a thread in place of 32.

Visiting a vehicle only when it has a reading or a command took the threads that drive them from 36 to 30 µs. Fetching a publisher, a subscription and their link whole as work on them begins took the vehicle from 79 µs to 66 and 71, though the host's load was not the same. A publish now logs its session's number and a count, in place of its name and its unchanged fields. That was not measured alone.
A lone client's round trip is as before: a median of 1.18 and 1.28 ms in two runs, against 1.18 and 1.29.
A trial of huge pages needed a single heap, whose lock then kept the vehicles from connecting, so it showed nothing.

## A fleet that connects at once

On 32 cores of a contended host, none of 1,500 vehicles got a seat in a minute.

| Cause | Now |
|---|---|
| The directory went over every federate for each new client | It keeps the answer. |
| A client that had no answer in 50 ms called the next node, and a link dialled all copies after 10 ms. So a queue of handshakes made more of them. | A call gets a head start of 0.3 s, and one to the directory 2 s once its node has spoken. |
| A tunnel was replaced after 0.5 s of silence | After 2 to 4 s, and not while the client's own thread is behind. |
| A silent leader made each link ask the other copies every 10 ms | Each follower holds a question, and answers when it takes over. That is also quicker. |
| Each waiting thread looked every 10 or 50 ms whether to give up | The looks grow to 0.5 s apart. |
| Hundreds of threads loaded their keys at once, and spent over half of that time on OpenSSL's locks | They take turns. |

These were not measured one by one. TLS is still not resumed: tickets would have to outlive a node's restart, which is when they are needed, and be checked against new withdrawals.

After an outage, [stale readings](../docs/clients.md#stale-readings) are dropped at the client, since dropping them at the node would not spare the radio. Their age counts from when they were given, so it needs no clock and suits stamped ports too.
With 200 vehicles and all three nodes killed for 6 s, the longest gap was 7.6 s, and the ledger was exact (one run).

## On 32 cores

**3,000 vehicles still do not fit.** These are single runs of 6 or 8 s on eight nodes, free-running and on bad radios, with logs in memory and syncs of 1 ms.

| Commit | Vehicles | On a thread, at most | Surge | On time | Informed | Fail-safe stops | Nodes' cores | The edge's, of those | Vehicles' cores |
|---|---|---|---|---|---|---|---|---|---|
| db6dc50f | 750 | 125 | No | 99.965% | 96.4% | 7,817 | 12.5 | 3.3 | 5.8 |
| | 750 | 48 | No | 100% | 98.5% | 74 | 11.5 | 2.8 | 6.6 |
| | 750 | 125 | Yes | 75.9% | 36.5% | 43,190 | 14.3 | 4.0 | 7.1 |
| | 750 | 48 | Yes | 90.9% | 90.2% | 351 | 12.4 | 3.0 | 7.7 |
| | 1,050 | 125 | No | 23.9% | 0 | 49,252 | 15.5 | 5.0 | 8.4 |
| | 1,050 | 48 | No | 91.3% | 67.9% | 23,639 | 15.4 | 5.3 | 10.7 |
| Before the last fetching ahead | 1,500 | 125 | Yes | Under a tenth | 0 | 13,955 | | 5.1 | 8.8 |
| | 3,000 | 125 | Yes | Almost none | 0 | | | 5.2 | 11.4 |

So 125 on a thread was a wrong guess, and the port has 48. All 3,000 now connect. The first edge took 4.5 cores for 750 simpler vehicles, which took 8.5 themselves and were 87% on time.
Sixteen gateways were 100% on time in two runs, on 4.7 cores against 3.5 to 4.0 at 2177ad8c. Heirs and overlapping syncs came between, and the port without clients rose by as much, so the edge's part in that is not known.

## What is left

- A tick costs about 38 µs in the edge and 90 in the vehicle, which is four and nine times the floor. The packets are near theirs. Most of the rest seems to be cold memory, in the kernel too: a tick passes a client's two threads six times.
- With a surge, steps were held up by a worker that was busy or not running. That was not traced, nor were the 74 stops in a run that missed nothing.
- Once commands are late they need acknowledgements and repeats of their own, which adds up to half as many packets again to a host that is already short.
