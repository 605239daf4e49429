# Gateways

The port with `--gateways 16` sends 525,000 readings and 300,000 commands a second through client sockets. All runs are single ones at scale 1, on four nodes with three copies,
logs in memory, on 12 cores of a shared virtual machine whose load average was 35 to 90. That noise is as large as some of the steps.

## From 0.2% on time to nearly all

| Step | On time | p50 | What the profile showed next |
|---|---|---|---|
| The library as it was | 0.2% | 13 s | Each subscriber scanned the whole log. Each ping walked every federate. Gateways spent their time in TLS handshakes. |
| One pass for all subscribers (0158f85), cheap pings and probes that linger (914ec78), lidars no longer logged twice | 30%, and 92% in another run | 176 ms, 14 ms | The schema walk and two allocations for each message. One node had half its share of machines. |
| Frames read in place, a size check for plain types, and `rate` for the planner (790484a) | 99.993% over 2.6 s | 8.4 ms | Waking other processes: a quarter of a worker's time. |
| The same, for longer and with `--verify` | 18-39% | 0.08-1 s | Nothing. It fell behind once and stayed there. |
| A certificate for each gateway | 99.985% over 18 s | 7.2 ms | |

I blamed the machine for the fourth row, and then subscribers that each caught up alone after a failover. That was a real flaw (sixteen readers got one entry a round between them, while the log
grew by one), and now they take each other along (3f841ad), but the runs stayed bad. The clue was one shard's readings being late for a whole run. A node rations its time by certificate, in
stretches of 0.25 ms for a caller that never rests, and all gateways used the operator's. One hiccup left them a backlog, and with it a ration smaller than their rate.

## Progress for a whole session

I expected to need it and did not build it. A periodic sensor's promise rides on its reading, so only the move ports send bare promises, and billing is content with one every 100 ms:
30,000 a second and not 300,000. The node would still have to raise each port, and `Engine::promise` was never among the thirty costliest functions.

## Where the lag is taken

The gateways could have worked out the figures themselves, but *informed* and *bystander* need the logs, and the rest would have been written twice. So a subscription writes the same samples as a
node, and the report prefers them. A guard whose gateway never hears it would fall back on the node's samples; the report counts `timed_by_clients`, and the driver fails unless that is all.

## Moves across a stop

A gateway does not know the stop tag, so it sends some moves beyond it, which are kept. The books would then depend on timing. Instead machines work all the time, and a gateway goes on from each
port's progress. No call told a client that, so `Publisher::progress` is new.

## What is still weak

On four nodes a worker is two-thirds busy, so one that takes over a second shard is overloaded. With a node killed, 49% were on time, and the run had not recovered when it ended (before the certificates were split).
One later run fell over at 1.3 s with no fault yet: one node ended up leading three shards, and the stop was suspended. A kill on eight nodes ended suspended too. The ledger was exact in all three,
and at scale 0.5 a kill is over in 110 ms. I suspect two things of prolonging an overload, and have tested neither: gateways keep a window of old readings for a shard that is behind, and a shard goes on
taking readings past the stop tag, which only pile up.

Two more calm runs gave 99.95% and 99.96%, so the target of 99.99% is missed on this machine. The misses came in a few stalls of 10-100 ms.

Ingress is a decision in the log and clients see only what is synced, so leases do nothing for this variant. On the shared disk, 73-87% were on time.
