# A tick's datagram

## The problem

A seat's readings and commands went over the courier, which is a general reliable stream. Special cases had been added to it for them: waits for acknowledgements, last chances, questions, doubles and triples.
A tick took 2.8 to 3.1 datagrams in calm, and 3.75 once commands ran late. So lateness added to the load that caused it, and two equal runs could be 100% and 59% on time.
A publisher also held fresh readings back once 16 frames lacked receipts, and a third of late readings had waited there.

The aim was **a fixed allowance for each tick: trouble may make it late, but never dearer.** That is at most 2.3 datagrams, with three tries for each message at 1% loss.

## Where the line goes

| Option | Outcome |
|---|---|
| A channel beside the call, with keys of its own, for packed readings and commands only | Worked through first. Refusals and takeovers stay on the call, so each switch between the two needs a rule for order. It costs a round trip at a takeover, and needs a second path where UDP is blocked. |
| Unreliable ticks, with the repeats made by the seat and the shard | The worker would have to handle each repeat and acknowledgement, and large scans would need a second mechanism. |
| **A line carries all of one call's frames, in the tunnel's datagrams** | Chosen. Nothing switches, so exactly-once rests on the numbers and cursors that it always did. A follower can still pass a call on. |

Ticks count from 2^63, so the tunnel's secret gives them keys that no courier's packet has. Where UDP is blocked, a tick is simply a frame of the courier.
The lanes that put bytes in order are the courier's.

## Telling loss from lateness

A timer that waits for an acknowledgement fires whenever either end is busy, which is how the courier grew dearer. A tick instead echoes the other end's last stamp, and the time since that came.
Their sum is a time on the reader's own clock, and all that was sent 2.5 ms before it should have arrived. That holds however long the tick lay in a socket.

## Figures

These are from `line_test`'s simulated radio: 2 to 3 ms each way, a turn each millisecond at both ends, and the field port's sizes. A reading is late after 20 ms, and a command 40 ms after its tag.
Each row has a million ticks.

| Loss | Commands leave after | Datagrams for a tick | Late readings | Late commands |
|---|---|---|---|---|
| 0 | 6 to 11 ms | 2.00 | 0 | 0 |
| 1% | 6 to 11 ms | 2.04 | 1 | 0 |
| 1% | 6 to 21 ms | 2.01 | 3 | 0 |
| 1% | 15 to 28 ms | 2.17 | 1 | 141 |
| 1% | 28 to 34 ms | 2.20 | 0 | 8,126 |
| 1% | 30 to 80 ms | 1.71 | 2 | Nearly all |
| 5% | 6 to 21 ms | 2.08 | 702 | 58 |
| 30% | 6 to 21 ms | 2.17 | 89,279 | 37,965 |
| 1%, in a surge of three times the readings and scans of 2 KB | 6 to 21 ms | 4.76 | 0 of 3 million | 1 |

The floor is 2.0, or less where two commands share a turn. With repeats, a vehicle sends 430 bytes in a tick and gets 115, and each datagram has 36 more for its tunnel, number, call and tag.
**Five nines need commands to leave within about 21 ms of their tags.** Later ones have time for two tries or one, and the allowance cannot buy them all a third.

What each part gains by itself, at 1% loss and 6 to 21 ms:

| Without | Datagrams | Late readings | Late commands |
|---|---|---|---|
| Nothing | 2.01 | 3 | 0 |
| The node's questions | 1.99 | 22 | 0 |
| Last chances | 1.97 | 0 | 27 |
| Repair of what a tick shows to be lost | 1.99 | 100 | 1 |
| Repeats in each tick | 2.07 | 4 | 0 |

I had taken the repeats for the main part. At 1% they only spare the allowance. They matter at 4%, and in any weather that empties it, where four tests fail without them.

With no limit to the allowance, commands that leave after 15 to 28 ms would take 2.58 datagrams and 1 would be late. At 28 to 34 ms it is 4.03, and 2. That is the loop that the limit cuts.
Twice the allowance for repairs left 125 readings late at 5% loss, and not 702, but let a tick take 2.37 datagrams.

## In the port

With 750 vehicles on four nodes and 16 busy cores, in calm, by `perf`. The unit is µs for a tick.

| | All | The kernel's sending and receiving | The cipher |
|---|---|---|---|
| The vehicle's thread | 44.5 | 14.1 | 1.3 |
| The edge | 19.6 | 11.0 | 0.8 |

On loopback the sender also pays for delivery, about 8 µs a datagram. No function of the line takes over 0.2 µs. So the line is near its floor, which is the kernel's, and fewer datagrams are all that would lower that.
Ticks as large as the path allows would spare a surging vehicle a sixth of its datagrams, but only on loopback or with jumbo frames. That was not built.

**Fail-safe stops with every command on time.** Such runs had 2 to 15 stops in 800,000 ticks. A trace showed commands that came 36 to 39 ms after their tags, in one datagram with the next, so after a loss.
A vehicle takes the worst that its clock may be, which added 4.5 ms (2.8 to 6.7), and so they were stale. The radio accounts for 2 ms of that doubt, and turns and shared pings for the rest.
So a command really has 35.5 ms. A sample of the node's time in the tick would give about 2 ms back.

## What went wrong

- The first version left 55 readings in a million late, and the node sent 10% more than it should. There were two causes.
  - The courier's way of finding a beat, which I had kept, did not let a late packet put the next question off. Once a repair rode with the next tick, every later tick was asked for, until the allowance was empty. The beat now comes from the sender's stamps, and each tick starts the wait afresh.
  - A question that arrived just after the next tick had left did nothing, since the lost piece had just been repeated. Now any sign that the first try has failed brings a piece up to three tries. That also took late commands at 15 to 28 ms from 600 to 140 in a million, together with twice the guesses.
- With reordering a tick took 2.37 datagrams. I blamed repairs that were free because a later tick had overtaken them, and made those wait for a round trip. The figure did not move: it was simply the sum of the allowances. Halving that for repairs caps it at 2.29.
- A line counted as answered while later bytes got through and its first did not, as when a path begins to drop large packets. It would not have turned to TCP. I found that by reading.
- libFuzzer found within a minute that an end which acknowledged half a piece made the other read outside its buffer. No honest end does that, so the random tests could not. It then ran 1.5 million inputs under the sanitizers, and found nothing more.

## What was deleted

The courier's times of arrival, last chances, beat, questions, triples and trust in dense traffic, the words `relax` and `hurry`, and `WorkingSet`. Ten tests of those went with them. `line_test` is stricter on packets, at 2.1 and 2.31 for a tick against 2.3 to 3.5, and **looser on repair**.
In its random runs a reading is late after 20 ms and not 15. A command that is lost while the guesses are used up must bear two losses with 20 ms left, and not three with 14. That is the price of the allowance.
A client without a line has each loss repaired as soon as may be, which takes more packets.

## Every datagram beyond two

A throwaway patch counted why each was sent, with 375 vehicles on three nodes. The unit is datagrams for 1,000 ticks. At that size six vehicles in ten are in the surge.

| | Calm | Surge |
|---|---|---|
| Readings, of which about 50 are for a second seat | 1,056 | 2,270 |
| The rest of a scan that fills a datagram | 0 | 690 |
| Commands | 1,030 | 1,045 |
| Answers to pings | 43 | 43 |
| Last chances | 35-45 | 15 |
| Questions | 23 | 10 |
| Repairs, both ways, and news of a gap | 33 | 63 |
| The spools' progress, with its answers and acknowledgements | 105 | 135 |

**The answer to a ping now waits for the next command.** That took calm runs from 2.35-2.38 to 2.28. It costs nothing of a command's margin, since the latest that the time can be depends only on the way up.

**The surge's datagrams are its readings, and holding them back does not pay.** 97578b0c0 let a vehicle send fresh readings only every 8 ms, and ef29a06d2 took that back. Both ran at once on the same cores, with 210 vehicles each.

| In the surge | Datagrams on the host, for a tick | Vehicle | Nodes | Informed, of the run | p99.9 |
|---|---|---|---|---|---|
| At once | 4.35 | 68 µs | 92 µs | 100% | 24 ms |
| Paced | 3.59 | 63 µs | 101 µs | 99.2% | 29 ms |

The edge saved only 1 µs. The workers and logs lost 10, most likely because a zone whose inputs come late seals more entries. The bytes alone need two datagrams up, so no pacing gets a surging tick under three.

In a calm profile, the edge's own functions took about a third of its 15 µs, and none over 3%. The kernel's sending, which on loopback includes the delivery, was most of the rest. So nothing else was changed there.
