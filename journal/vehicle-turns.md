# A vehicle's turn

## The problem

After [the first savings](vehicle-cost.md), about 750 vehicles fitted on 32 cores. For 3,000, a tick may cost about 85 µs in all. It cost 107 in the vehicle's process, 30 in the edge and 61 in the workers (450 vehicles on a busy host). The probe with no product code took 8.5 and 7.9 on the same host.

The profile was flat, and functions that only follow a pointer took half a microsecond each. A pointer chase showed why. Going round 12,000 cache lines, one to a page:

| The lines are visited | Small pages | Huge pages |
|---|---|---|
| Without a pause | 72 to 127 ns | 30 ns |
| About every 10 ms, spinning in between | 286 to 299 ns | 172 to 189 ns |
| The same, sleeping in between | 345 to 414 ns | 194 to 208 ns |

On this shared host, less than a megabyte does not stay in the cache from one tick to the next. So a tick costs 0.35 µs for each pointer that it follows in turn, in the kernel too, and 85 µs is 240 of those.

## Processor time

| Option | Verdict |
|---|---|
| Huge pages, by jemalloc, mimalloc or glibc's setting | The chase promised half. With 300 vehicles, the vehicles took 2.3, 2.9 and 2.4 cores against 2.45, and the nodes took up to three times the memory (one run each). Not kept. |
| Run the vehicle's program on its client's thread | Built, as `ClientTask`. A reading is sealed in the visit that made it, and a command is obeyed in the turn that read it. |
| One object for all that a tick needs | It would have meant a second publisher and subscription, for roamers alone. |
| Remember which memory a visit used, and fetch all of it one visit ahead | Built, as `WorkingSet`. It holds only hints, so it needs no care for lifetimes. Fetching takes 4.5 µs of a tick. |
| One cipher context for a thread, with its key set for each packet | Built. OpenSSL took 2.4 µs of a vehicle's tick against 5.6, and 3.2 of the edge's against 3.5. |
| Real-time priority for the client's thread | Built. Without it, a thread that was 60% busy spent another 37% waiting, on a host with 12 idle cores, because the nodes' threads took its processor. No decision was informed. |

With 249 vehicles on the old and the new code side by side, on an overloaded host, a vehicle's tick took 83 and 56 µs. On 32 cores, 990 vehicles took 9.7 to 9.9 cores before and 5.2 to 5.9 after. The task and the fetching were measured only together. The second figure also has the port's spools tell their progress twice a second, and not four times.
The edge fetches ahead in the same way, and no run could show a gain from that. Over half of its time is the kernel's.

125 vehicles on a thread was again too many, and the port has 75.

## Packets

These are from two ends on a simulated clock, with 2.5 ms each way.

| Finding | Change | Before | After |
|---|---|---|---|
| A command with under 10 ms left cost an acknowledgement, three copies and their acknowledgement. So lateness more than tripled the packets. | No acknowledgement is hurried that could not come in time, and a tunnel sends three copies only ten times a second. | 6.9 to 7.0 datagrams a tick | 3.2 to 3.3 |
| The planner gives a reading 18 to 21 ms, and its third try came at about 24. One late reading blinds its whole zone. | The edge asks for a packet that misses its beat. [The first judgement of that](vehicle-cost.md#repeats) counted the time that it gains, and overlooked that it is a try of its own. | At 4% loss, 8 of 10,000 took over 15 ms, with 2.11 datagrams a tick | 3, with 2.26 |
| In a surge the unacknowledged readings do not fit in a packet, so each packet was acknowledged by itself. | A publisher that sends every 6 ms or sooner lets its next packet show a loss. | 1.99 datagrams a reading | 1.66, where the payloads need 1.58 |

Calm runs of 300 vehicles were 98.7% informed before the second change and 99.7% after (one each).

## On 32 cores

**3,000 vehicles still do not fit.** These are single runs of 7 s on eight nodes, free-running and on bad radios, with logs in memory and syncs of 1 ms. 97cda676 also has other savings in the workers. The host's other tenants took much of the processors' time. That wait is given for each pair of runs, so only the rows with a surge are like for like.

| Vehicles | Surge | Commit | Wait for the host, s | On time | Informed | Fail-safe stops | Nodes' cores | Vehicles' cores |
|---|---|---|---|---|---|---|---|---|
| 1,050 | No | 541f04e3 | 36 | 74.6% | 15.4% | 28,090 | 18.7 | 9.8 |
| | | 97cda676 | 0.3 | 99.9998% | 99.997% | 2 | 9.2 | 6.9 |
| 1,500 | No | 541f04e3 | 36 | 28.0% | 0 | 56,409 | 20.0 | 10.2 |
| | | 97cda676 | 0.3 | 99.9997% | 99.86% | 3,846 | 14.7 | 11.5 |
| 750, twice | Yes | 541f04e3 | 226, 162 | 30.7%, 30.5% | 5.5%, 0 | 25,097, 20,519 | 14.6, 13.7 | 7.7, 7.9 |
| | | 97cda676 | 207, 152 | 4.3%, 15.4% | 0, 0.3% | 5,862, 9,335 | 14.3, 14.1 | 9.5, 9.3 |
| 1,050 | Yes | 541f04e3 | 162 | 1.1% | 0 | 1,401 | 20.0 | 5.6 |
| | | 97cda676 | 152 | 4.1% | 0 | 5,579 | 17.4 | 9.0 |
| 3,000 | Yes | Both | 226, 207 | No report | | | | |

So on a starved host, 750 vehicles did worse than before. Their threads now compete with the nodes' at one priority, which may be why. The surge was not run on an idle host. The 3,846 stops came in a run with seven takeovers, and were not traced.
A vehicle's tick took 66 and 77 µs here, against 53 to 60 with 125 on a thread of normal priority. Each thread wakes 2,000 times a second, so longer turns are the next thing to try. They would add about 1 ms to a round trip.

## Takeovers

These are single runs of 180 vehicles on four nodes and bad radios, on a busy host. The node that is killed or cut off leads about 55 of them.

| After | Missed | Fail-safe stops | Tardy readings |
|---|---|---|---|
| Nothing | 113 | 53 | 111 |
| A takeover skips no tick that can still be in time | 17 | 46 | 180 |
| Unsaved readings go with the session's opening | 13, and 5 | 37, and 12 | 0, and 6 |
| A tunnel that has stood by sends its first datagrams twice | 1 | 2 | 0 |

The guess had been that clients follow too slowly. But most of the misses were never made at all: the new leader took its 12 ms for an outage, and timers with `skip` left out two ticks.
With all three changes, a pause of another node missed 5. Killing the node with the largest shard and with billing missed 27, with 66 stops. So a takeover can still cost decisions.

Simply sending `Publish` behind `OpenSession` would have been wrong, though the shard passes over what it has saved. A connection that was given up can deliver late, after the publisher has dropped stale readings and moved others into their places. So a `Resend` counts only with the session's first opening in the term that it names, and what it carries keeps its place.

A roamer also stopped its readings before a new thread sent its sign-off, and the zone timed it out if that thread was slow to start. The sign-off now leaves at once.
