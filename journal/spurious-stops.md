# Spurious fail-safe stops

## The problem

No calm run of the field port was free of fail-safe stops: 750 vehicles made 4 in 20 s, and 1,050 made 82. Decisions were 99.8 to 99.96% informed. Earlier guesses at the causes had not been checked.

So a throwaway patch recorded each datagram at both ends, each reading, command, timeout and stop, and each turn of a thread that ran 2.5 ms over. For any stop or timeout, a script then printed that vehicle's last 45 ms.

## Where the 40 ms go

These are from 1.7 million commands to 450 vehicles, in ms.

| | Median | p99.9 | p99.99 |
|---|---|---|---|
| A command's age at the vehicle | 10.2 | 24.7 | 33.1 |
| What the watchdog adds for its doubt about the time | 3.8 | 5.5 | 6.0 |

So a watchdog fires at about 36 ms, which is how a run that misses nothing can have stops. A zone that times out one seat sends all its commands at about 26 ms, and they arrive at 30. One late reading therefore leaves every neighbour only a few milliseconds for a loss or a stall.

## Causes

| Seen | Cause | Now |
|---|---|---|
| A new seat timed out its lidar, at a crossing and in the first 50 ms of each run | The seat had promised silence up to a fixed tag. The lidar's next reading, and so its next promise, was up to 40 ms later. | A roamer remembers each port's last promise, and gives it to a new seat. `advance` makes one before the first reading. |
| Setting a seat up took 82 of the 100 ms that it had promised | It takes five questions to a directory, over TCP and between threads of normal priority. The first came before any promise. | The shard's answer names the seat's ports. The client's own thread promises at once, and every 40 ms until the program has the seat. |
| Two lost packets in a row timed out a seat on a border, twice in 46 crossings | A tunnel repeated nothing until it had seen a loss, and each crossing may bring a new tunnel. A publisher that had waited for its seat also had no beat for a second. | A path counts as lossy for its first 3,000 packets, and the wait for a seat is forgotten. |
| Three readings of 2.7 million timed out, each after two losses and no question | A repair, or the end of a surge, had made the gaps between readings look unsteady. | A beat is trusted for five more gaps, and a quick one is watched for its end. |
| A command's last try left 2 ms late, and its vehicle stopped | The edge took the time from the latest answer to a ping, which had waited for up to 5 ms. | It goes by the freshest answer of the last second. |
| One vehicle's readings were put off for 9 ms | Its worker stalled during its request, and its ration was charged for that. | One long request a second is excused. Charging the thread's processor time was tried first, and did not help: a virtual machine counts many stalls as that. |
| 57 stops at once, and 5 more five seconds later | The host stalled for 9 ms, and an heir took over. Then the shard went home. | [Takeovers](../docs/internals/takeovers.md) describes how clients follow. |

The traces also suggested four changes to the repeats. These are 200,000 ticks of two ends on a simulated clock, at 4% loss so that rare cases show. One command in a hundred leaves 18 ms after its tag.

| Change, by itself | Readings over 17 ms | Commands with under 4 ms to spare | Datagrams a tick |
|---|---|---|---|
| None | 21 | 221 | 2.41 |
| The question for an overdue reading goes twice | 19 | 234 | 2.45 |
| A late reading does not put off the question for the next | 20 | 231 | 2.42 |
| A packet that should have acknowledged the last one gets a repeat | 18 | 81 | 2.42 |
| A command that leaves late has its last try up to 4 ms sooner | 23 | 157 | 2.44 |
| All four | 3 | 47 | 2.49 |

The readings gain only from the changes together. At 1% loss they cost 1.5% more datagrams, and the close calls fell from 25 to 3.
Five commands of 2.3 million still came over 37 ms old by their watchdogs, after one or two losses. So every last try is now a millisecond sooner. That costs another 1% of datagrams, since fewer acknowledgements can wait for a reading.

## On 32 cores

These are single runs of the field port on eight nodes, with logs in memory and syncs of 1 ms. bd8ffdf7 also has changes to takeovers and to the edge's threads, and the host's other tenants took more time from ccea1b71's runs. So the gain is not this work's alone.

| Vehicles | Length, s | ccea1b71: stops | Informed | bd8ffdf7: stops | Informed |
|---|---|---|---|---|---|
| 750 | 6 | 136 | 99.995% | 0 | 99.998% |
| 750 | 20 | 2,504 | 77.7% | 1 | 99.993% |
| 1,050 | 20 | 820 | 85.9% | 4 | 99.995% |
| 1,050 | 20 | 314 | 99.799% | 1 | 99.970% |

The later build missed no decision, but **it still made stops**. Five more were traced on a busy host, and the changes above had a part in four of them.

| Stops | Cause | Now |
|---|---|---|
| 3 | A large zone's commands leave at about 13 ms. Their earlier last try then came before any acknowledgement could, so nearly all took it. That used up the ten triple sends of a second, and a command that was really lost got one copy. | The room for a stall never brings the last try before the answer is due. A try whose answer is overdue has an allowance of its own. The same run then had 3.5% fewer datagrams to the vehicles. |
| 1 | A command that rode with a repeat was repaired at once, and the wait after that repair passed over an earlier command's last try. | The first repair no longer does. |
| 1 | One loss, and an edge thread's turn of 3.3 ms as the last try was due. | Not mended. |

After that, 750 vehicles made no stop in one run of 30 s on a busy host, and were 99.94% informed. In a run with 22 cuts of a radio for 300 ms, among 180 vehicles, only the 22 stopped.

## After an outage

With all eight nodes killed for 6 s, the last of 600 vehicles had fresh commands 2.7 s after the restart. Each had been asking every copy and spare of its two shards, so the one handshake that it needed waited among up to eight. A handshake takes over a millisecond at each end, and a node makes them on one thread.

| Option | Verdict |
|---|---|
| Resume TLS sessions | Tickets would have to outlive the restart. |
| Ask one copy at a time | On paper, each dead node would cost a lone client half a second. |
| Dial the nodes that have refused in turn, the likeliest leader first, and only while a call still wants them | Built. The same run took 1.7 s (one run each, on a busy host). |

A spool also asked for the whole bank of its port, only to learn the type. So 3,000 vehicles were told of nine million ports. It now asks for the first, which was not measured alone.

That is not enough for a large fleet. On 32 cores, the longest gap of 1,050 vehicles fell only from 14.8 to 13.2 s for an outage of 6 s, with a surge 4 s after the restart. Of 3,000 that connected at once, 1,076 had a seat after 3.8 s, and 2,997 after 11.6 s. Neither run was traced.
The suspects are the one thread of normal priority that makes a node's handshakes, and the timeouts of seats that are still away: with 600 vehicles there were 790,000.
After an outage of ten minutes, 60 vehicles were served 0.5 s after the restart, and every run's ledger was exact.
