# Room for more vehicles

## The problem

On 32 cores the field port held 1,050 vehicles. With 1,500, the surge left 53% of decisions on time. [The last profile](vehicle-turns.md) had been flat, and had blamed cold memory.

Unless a table says otherwise, these are single runs of 600 vehicles on four nodes, with logs in memory and syncs of 1 ms. The host was busy, and two runs of one build differ by a tenth. So each change to the client was measured within one run, by giving it to only some of the eight processes.

## A wake-up costs 90 µs

| A client's thread with 75 vehicles | Cores, two threads each |
|---|---|
| Turns of 0.5 ms | 0.44, 0.46 |
| **Turns of 1 ms** | 0.36, 0.36 |
| Turns of 2 ms | 0.41, 0.34 |
| Turns of 1 ms, with huge pages asked for | 0.38, 0.35 |

Each of the 900 wake-ups that were spared had cost as much as two vehicles' ticks. Huge pages again gained nothing that could be seen.
On paper the longer turn adds 1.3 ms to a round trip. Of that, 0.8 ms comes from the built-in radio, whose delay ends only at a turn. The p99.9 at the vehicle stayed at 26 to 27 ms.

The edge had the same cost. It began another thread for each 256 tunnels, but most tunnels only stand by. So eleven threads each woke 1,000 times a second, and some did little else.

| Option | Verdict |
|---|---|
| More tunnels for each thread | Rejected on paper. A large zone's tunnels are nearly all busy, and its surge would overfill one thread. |
| Place tunnels by their traffic | A tunnel gets busy only later, at a crossing or a takeover. Moving it means moving its TCP connection and changing its id. |
| Turns of 2 ms | Rejected on paper, since the repeats of lost packets are timed by those turns. |
| **One thread takes the turns of the others while it has room** | Built, as `SharedTurns`. No tunnel moves. Wake-ups fell from 10,700 to 3,500 a second, and the edge from 1.7 to 1.3 cores. |
| Do not wake a worker that will wake within 2 ms anyway | On paper it saves 1% of all cores, and delays commands by 0.5 ms. Not built. |

A spare thread now costs little, so a node has one for each two processors. A node of four had had only one.

## The planner did not know about clients

It counted a vehicle's reading as it does a sensor's inside a node. So at full size, eight nodes each had one leading thread for 375 vehicles, which is about a core's work in calm. At half size, that thread also ran the node's followers.
A message at a seat's port now counts as 12 more events when threads are chosen. It does not count when bundles are formed, since cutting a zone would add hops to the brakes' path.
In the surge the busiest worker fell from 0.84 to 0.63 cores. The workers together took 6% more, since followers now wake a thread of their own.

METIS had also left the busiest shard a quarter over its share, in four of eight plans at half and full size. Whatever has no tie to the rest of an overfull part now goes to the lightest, which cuts nothing more. Those four are now 0, 9, 7 and 18% over.

## A starved fail-safe stopped 75 vehicles

On a full host, the clients' threads woke more often than their turns explain, and the vehicles' other threads waited 23 s for a processor in each second.
A command waits for its vehicle's fail-safe, and looks every 0.1 ms. The fail-safe ran at normal priority, and the command on a real-time thread that 75 vehicles share. So one lapse could hold up all of them, and cause more lapses.
A roamer's watchdog now outranks its client's thread. This was found by reading the code after those counts, and its gain was not measured alone.

## Memory

Samples by instruction showed misses that fetching ahead had overlooked. A tunnel's small vectors move to the heap after its fourth call or its first loss, and stay there. Each look at a seat's next event read a tag outside its hot lines. Each frame to a client followed a pointer to learn its edge thread, and each batch grew afresh in memory that another thread had freed.
Mending those gained the client 3%, in two runs with half of the processes each. In the nodes those instructions fell from about 5% of the samples to under 2%, which is too little to show in whole runs.

## A surge that no thread can carry

Here the five largest zones of 300 vehicles send 25 times their readings for 3 s. These are single runs. The first had the vehicles in 24 processes and was 3 s longer, and the others had 16.

| | Missed in all | Missed outside those zones | Tardy messages | Fail-safe stops | Last miss after the surge |
|---|---|---|---|---|---|
| **As it is** | 58,735 | 7,867 | 1,728 | 196 | 0.09 s |
| A swamped shard lets calm clients past those that surge (2ff45ba0) | 58,502 | 7,789 | 9,745 | 203 | 0.08 s |
| It also holds back the federates of seats that surge, as it does a source (587aa494) | 24,232 | 1,094 | 1,245,285 | 7,296 | 1.9 s, when the run ended |

So such a surge passes at once, since clients join their frames and drop stale readings. The edge took 1.4 cores for it, against 0.9 in calm. But **zones that share a thread with it are late for as long as it lasts**.
That their frames wait behind the others' was a wrong guess, or too small a part. The shard's ticks all keep to its slowest work.
The second trial frees them, but the busy zone then times out readings that had come on time, and their backlog outlasts the surge. Both were taken back. A waiting frame no longer copies its client's permit, or is encoded again to learn its size. That was not measured alone.

## On 32 cores

**3,000 vehicles still do not fit, nor did 1,500.** These runs of 9 s on eight nodes had only the longer turns (from 68 clients on), the shared turns and the followers' threads. The passes are in order. The host withheld 56, 14 and 2 s in the earlier build's, and 50, 4 and 2 s in the later one's.

| Vehicles | On time before, % | After |
|---|---|---|
| 1,050, first and last pass | 76.7, 100 | 64.6, 99.9989 |
| 1,500 | 20.8, 44.0, 50.4 | 44.5, 64.0, 78.0 |

In the last pass, 1,050 vehicles and their nodes took 18.2 cores in place of 20.2. But **99.42% of decisions were informed against 99.992%, with 142 fail-safe stops against 22**. That was not traced, and the longer turns may be why.
