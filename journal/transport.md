# The transport

## The problem
Workers exchange frames that their protocols can afford to lose, but not to wait for. So the transport has three jobs: add
no delay, hold bounded memory, and notice quickly that a connection is useless. Figures are from a shared 32-core virtual
machine with a load average near 50.

## Getting out of TCP's backoff
After a partition TCP retries at doubling intervals, so the outage nearly doubles. Measured in a network namespace with
nftables dropping every packet, from the end of the cut to the first byte or committed output:

| Cut | A plain TCP socket | Three nodes, three copies, including the elections |
|---|---|---|
| 0.3 s | | 0.27 s |
| 0.7 s | | 0.29 s |
| 2 s | 1.3 s | 0.12 s |
| 7 s | 6.3 s | 0.03 s (twice) |

- **Pings of our own** were not built. They add packets, the scarce thing on small nodes, and they take a paused peer for a
  dead one, though its kernel is still holding our bytes for it.
- **`TCP_USER_TIMEOUT` of 0.8 s** was chosen. It costs no packets and fires only when the peer's host takes nothing. A fresh
  call is then made with a 200 ms limit, and not left to the kernel's 1 s retry of a SYN. Both scale with the cluster's `hop`.
- The short cuts are the slow ones, because the old connection survives and waits out its own retransmit timer.
- The same option ends a connection whose peer has had a full buffer for 0.8 s. That frees the queue, and the protocols resend.

Packet loss is not addressed: one lost packet on a quiet link still costs TCP's 200 ms. The `loss=` fault drops whole frames
instead, so it exercises the protocols' retries and says nothing about TCP.

## Who calls
Letting only the lower address call is simplest, but a restarted or moved node would wait for the others' next try, or for
their cluster files to change. So either side calls, which brings two problems:

- Calls cross. The lower address's wins, but only once an attempt, since it may be going to a stale address.
- A node that wakes from a pause finds abandoned calls in its accept queue. Taking one would replace a good connection. So a
  call counts only after a third frame from the caller.

The third frame also settles clocks. Only the caller has two readings around the other's, so only it can tell a wrong clock
from a slow answer, and it withholds that frame from a host that is over 5 s off.

Connections are made ahead between a shard's copies and between planned leaders. The other eight pairs of a link connect
on their first frame.

## Buffers
Heads and bodies under 2 KiB are copied side by side; larger bodies are shared with the log and written by gathering. Each
socket is written once a round. A read buffer grows with the bytes that arrive, never with the size that a frame claims.

## What went wrong
- The first version logged every lost connection and early failed call. Nodes never start or exit at the same instant, so
  every clean run would have printed warnings. Now a refusal is reported at once, and anything else after 1.5 s.
- The ports of a local cluster were going to be found by binding and closing. While a node is dead, any outgoing connection
  could take its port, so `up` keeps each one bound, without listening, for the whole run.
