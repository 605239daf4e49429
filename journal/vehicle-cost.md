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
- **The client.** Its thread works in turns, with one timer and its own set of sockets. Before, each wait for a datagram was a system call, and each alarm an allocation. A link's alarm is put off by each frame, and a watchdog's by each second command, so neither rings under traffic. The port puts 125 vehicles on a thread in place of 32.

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
