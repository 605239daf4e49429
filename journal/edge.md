# The edge

## The problem

Each publisher and subscription had a TCP connection of its own, which the shard's thread read, decrypted and answered.

- 400 clients that sent one message a second made brakes that had no inputs miss. Their pings were answered one by one on the thread with the deadlines, and each poll walked every subscriber. When answers came late, every client dialled both followers, which made it worse.
- At 1% loss TCP resent too late, and fail-safes fired.

A probe with no product code gives the floor: 3 cores for 3,000 sessions that each send and get 100 datagrams a second, and 3.5 for their clients.

## The choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What is a session? | One tunnel for a client and a node, with all its calls | A datagram link for each call | A vehicle has three or four calls. They share packets, and a new call, as at a takeover, needs no handshake. |
| How is it set up? | TCP and TLS, then `net::Courier` | QUIC or DTLS | The courier already repairs a loss in one round trip, and falls back to TCP. |
| Which thread gets a datagram? | The kernel reads its first byte, by a three-line filter on the shared port | A socket for each client, or the kernel's hash of the address | One call reads many clients, and a client keeps its thread when its address changes. |
| Who answers pings? | The worker, once for all that came before the question | The edge, from a cached status | A cache would hide a hung worker, and its time would not lie within the client's round trip, which commands' ages rest on. |
| Subscribers that keep up | Share the cursor of the pass, with heartbeats from a heap | A cursor each | An entry costs only the subscribers that it has messages for. |

The alternatives were judged on paper, and not built.

## What it gained

On 32 idle cores, with logs in memory and syncs of 1 ms. These are from before cycles, and before the last four rows of the next table.

| Load | Before | After |
|---|---|---|
| 400 quiet clients, nodes on three cores (one run) | 78.4% on time, six elections, round trips up to 611 ms | 100%, none, 10 ms |
| Two gateways at a tenth of the port, and the kernel drops 1% (one run) | 63 fail-safe stops, 99.53% on time | None, 100% |
| 16 gateways at full size (three runs) | 97.17 to 99.995% on time, 5.1 to 5.2 cores | 99.93 to 99.999%, 6.0 to 6.4 cores |
| 750 vehicles (one run) | | 95.0% on time, with 2.8 cores in the edge and 5.7 in the vehicles |
| The same with `--radio` | | 86.9%, with 4.5 and 8.5 cores |
| 1,500 and 3,000 vehicles with `--radio` | | Collapse: the host ran out of processors |

So a vehicle costs the edge 0.004 cores, or 0.006 on a bad radio, where the floor is 0.001. **The full fleet does not fit on 32 cores yet.**
The quiet clients' run does not say how much of its gain is from the edge, and how much from the shared cursor. Their pings still took 0.6 cores of the edge.

## What was tried

These are single runs on a host with a load of 60 to 110, so only their counts mean much.

| Change | Effect |
|---|---|
| Filling one edge thread before using the next, gathering for longer, and no pings from an idle publisher, together | 150 vehicles: the edge fell from 4.3 to 0.8 cores, and datagrams from 123,000 to 73,000 a second. Sixteen threads that each woke for every packet had been the wrong guess. |
| Sending the first repair twice | The worst of 20,000 ticks at 1% loss, on a simulated clock, had been 21 ms. It is now within the test's 20 ms. |
| Receipts ride on the next packet, unless somebody waits for them | With `--radio`, from 5.7 datagrams for a vehicle's tick to 4.6, counting the nodes' own. The floor has 2. |
| Gathering from eight clients on, with riding receipts and cycles | 16 gateways at half size took 3.0 to 3.5 cores in four runs, and 3.4 in one run without tunnels. All were 100% on time. Full size has not been run again. |
| A thread that many clients share lets packets gather | No gain that these runs could show. |
| 32 vehicles on a thread, and a run that begins once the standing tunnels are up | With 128, a vehicle's I/O took its whole thread. Handshakes on that thread then made readings late in the first seconds. |

A paused subscriber was at first sent nothing more. One that was slow then missed the end of a stop, which a socket's buffer used to hold for it. So it is sent about a megabyte.

## What is left

Bulk traffic goes in single datagrams, without the kernel's segmentation, which will cost more than TCP at an MTU of 1,500.
[A vehicle's cost](vehicle-cost.md) takes up the packets, the cache misses and the redialling.
