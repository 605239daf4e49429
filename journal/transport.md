# The transport

## The problem
Workers exchange frames that their protocols can afford to lose, but not to wait for. So the transport has three jobs: add
no delay, hold bounded memory, and notice quickly that a connection is useless. Figures are from a shared 32-core virtual
machine with a load average near 50.

## Packet loss
Measured with `./dev lossy 1% --scale 0.25 --for 12s --fault at=0s,node=all,delay=1ms`, on four nodes and twelve cores with logs in memory, one
run a row. This kernel has no netem, so the delay is the built-in one. That flatters TCP: its acknowledgements and repairs were not delayed, while
those of datagrams are.

| Transport | `avoid` on time | Informed | p50 | p99 | p99.9 | `yard` on time | Cores | Packets |
|---|---|---|---|---|---|---|---|---|
| TCP, BBR | 3.9% | 2.8% | 579 ms | 4,100 ms | 4,200 ms | 1.9% | 3.95 | 1.33 million |
| TCP, CUBIC | 99.33% | 87.5% | 11.1 ms | 37 ms | 68 ms | 99.1% | 3.57 | 1.08 million |
| TCP with a low timer, BBR | 98.06% | 82.1% | 21.2 ms | 42 ms | 50 ms | 61% | 4.32 | 1.09 million |
| TCP with a low timer, CUBIC | 99.975% | 99.42% | 10.0 ms | 23 ms | 35 ms | 100% | 3.46 | 1.10 million |
| **Datagrams with selective acknowledgement** | **100%** | **100%** | 10.9 ms | 20 ms | 24 ms | 100% | 3.33 | 0.99 million |

The low timer is "Lower TCP's retransmit timer" (80d687e), and the next commit (4724864) replaces it. It is two socket options, and came close with
CUBIC. But it needs Linux 6.15, where Debian 12 has 6.1, and it is rounded up to two ticks, 8 ms here. It also depends on the host's congestion control:
BBR paces each tick's burst, and had a p50 of 19 ms with no loss at all.

Two candidates were not built. A datagram copy beside TCP needs the same acknowledgements, keys and reassembly as datagrams alone, and keeps TCP's
packets and congestion control as well. Debian 12's ngtcp2 (0.12) would bring in GnuTLS beside OpenSSL, and QUIC's usual congestion controls are TCP's.

In calm the two cost the same, within this machine's noise:

| Calm | TCP | Datagrams |
|---|---|---|
| Scale 1, 4 nodes, loopback's own MTU, in turn: cores | 4.94, 4.82, 4.80 | 4.21, 5.06, 5.06 |
| The same: p50 | 9.2, 8.4, 8.9 ms | 7.1, 10.2, 8.6 ms |
| The same, side by side on six cores each, which is too few: cores | 4.60, 4.69 | 4.62, 4.66 |
| Side by side: on time | 33%, 2% | 37%, 99.99% |
| Scale 0.1, 16 nodes, MTU 1,500, 8 s: packets | 531,000 | 465,000 |
| The same: cores, p99.9 | 6.7, 26 ms | 6.1, 15 ms |

In one of the three datagram runs a node was recorded as frozen for 0.4 s, with the machine's load average near 80. The cause was not established.

### The design
- **TCP stays** for the handshake, the keys and the news of a death, which it brings at once and without pings. It also carries the same packets
  when datagrams do not get through, so a firewall costs time and not the link. With UDP dropped in mid-run, the longest gap was 240 ms.
- **A UDP socket for each link**, on the TCP connection's own addresses and ports. One for each worker would save system calls with many peers, but would
  need more ports, let a stranger fill the buffer, and leave no way to say how much each peer may send ahead.
- **Keys from TLS's exporter, and AES-GCM as QUIC uses it.** OpenSSL 3.0 has only DTLS 1.2, which needs a second handshake for each link.
- **Acknowledgements hurry only after a loss.** Answering each packet would double the packets of a sparse link. [An answer never asks for hurry](small-machines.md#answers-that-are-not-acknowledged).
- **Lanes by the frame's envelope**, shortest first. Nothing above has to say what is bulk. Behind 40 MiB on a simulated gigabit path with a delay
  of 1 ms, live frames take at most 7 ms.

### What went wrong
- Loopback carries 64 KiB at a time whatever its MTU, so `tools/lossy` turns that off, or 1% would be of bursts.
- Congestion was first six losses in 64 packets. At 5% of scattered loss that happens in a tenth of the samples, the window fell to its floor, and 3% of
  the brakes were on time. It is now 26 in 256, and the window grows slowly after a cut to make up for the later reaction. That gives 99.998%.
- A lane's window first grew by a quarter at a step, and overshot to a queue of 7.6 ms.
- libFuzzer found one packet number whose acknowledgement was out of range. 220,000 more inputs found nothing.

### The first loss on a sparse link
Until a link had lost a packet, its acknowledgements could wait 55 ms. A busy link's next packet shows the gap sooner, but on one that speaks ten times a second the repair took longer than a 40 ms budget.
I had expected any cure to cost many packets. But a sparse link's packets mostly get an acknowledgement of their own anyway, only later.

The repair is on a simulated path with 1 ms of delay. Packets are the kernel's count under `tools/lossy 0%` for 8 s of the port, in three alternating runs on a loaded machine.

| Option | Repair | Thousand packets: 16 nodes, scale 0.1 | 48 nodes, scale 0.25 | 100 nodes, scale 0.25 |
|---|---|---|---|---|
| As it was | 59 ms | 308-309 | 845 | 1,133-1,139 |
| Wait 25 ms, not 55 | 29 ms | 310 | 849-851 | |
| **Hurry the 5 ms after a silence of 20 ms** | Under 6 ms | 310-311 | 857-861 (a first version) | 1,162 |

The shorter wait is cheaper, but leaves little of the budget. Making all of a node's links wary after one loss was not built: it would not help the first, and adds packets wherever loss is rare.
With 1% loss and 1 ms of delay on 16 nodes, three runs had 0, 4 and 1 timeouts before, and none after.

## Getting out of TCP's backoff
These figures are from when TCP carried the frames. A link still ends this way, once its unanswered packets have turned to TCP. After a cut of 3.5 s
all were back within 0.17 s.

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
On TCP, heads and bodies under 2 KiB are copied side by side; larger bodies are shared with the log and written by gathering. Each
socket is written once a round. A read buffer grows with the bytes that arrive, never with the size that a frame claims.

## What went wrong
- The first version logged every lost connection and early failed call. Nodes never start or exit at the same instant, so
  every clean run would have printed warnings. Now a refusal is reported at once, and anything else after 1.5 s.
- The ports of a local cluster were going to be found by binding and closing. While a node is dead, any outgoing connection
  could take its port, so `up` keeps each one bound, without listening, for the whole run.

## Warnings that misled
Each took the lack of an answer for evidence. A test now reproduces each.

| Warning | When it was false | Now |
|---|---|---|
| "floods this node with bad calls" | After a pause, the accept queue held hundreds of calls that honest clients had given up. Their host's good calls were then closed too. | A call whose caller has hung up is dropped before any work, and not counted. The text gives the count, and no motive. |
| "answers only its own user" | The kernel names no user for a socket that has been closed, and that passed for another user. | Such a call is dropped in silence. |
| "open the nodes' ports for UDP" | A trial counted as ignored if anything was heard from the peer, as it is in a cut of one direction. It was also said when this node had no socket. | It counts only if a later packet was acknowledged over TCP. The missing socket has its own text. |
