# Security

Figures are from 12 cores of a shared 32-core virtual machine whose other cores were busy, with logs in memory.

## The problem
Whoever reached a node's port could publish, read and stop the federation. The cure must not cost the brakes anything: the port
moves 450 MB/s between four nodes, on workers that cannot spare a millisecond.

## TLS without Asio's stream
A socket changes threads after its Hello, and is written once a round without blocking. `asio::ssl::stream` is tied to one loop
and writes a record at a time, so it was not tried. `trust::Session` instead takes and gives bytes, and the connection keeps its
own reads and writes. Long bodies are encrypted where they lie, short frames are gathered into full 16 KiB records, and 256 KiB
goes out in one call.

| The port at scale 1, 4 s | Between nodes | User | System | Cores |
|---|---|---|---|---|
| Plain | 444 MB/s | 2.41 | 2.10 | 4.51 |
| TLS | 442 MB/s | 2.60 | 2.03 | 4.63 |
| Plain | 446 MB/s | 2.27 | 2.30 | 4.57 |
| TLS | 466 MB/s | 2.82 | 1.85 | 4.67 |

`openssl speed` gives 3.1 GB/s for AES-128-GCM here, so sealing and opening should take 0.29 cores. The measured 0.1 is below
that, and the split between user and system moves by more between runs: trust the 0.3. Kernel TLS would save copies, not that.

One key is good for about 2^24 records, which a busy link reaches in an hour, and OpenSSL 3.0 does not change it by itself. The
session asks for a new one every 2^20.

## Rights live in the certificate
A list in the cluster file would be a second thing to copy to every host and reload. In the certificate, a right needs no state
on any node. The price is that taking one away needs a withdrawal.

Patterns are resolved by the directory, on its thread and with the code that `tail` uses, into a bit for each port. A worker tests
one bit for each message. The first such client makes a node load the plan, which can delay that client after a failover.
Every client needs a shard's status to find the leader, so clients get it with all but the role, term and leader left out. Kinds of
request that are added later are for operators until someone says otherwise.

Certificates are made before the federation has an id, so what ties them to it is that it has an authority of its own.

## Rotation cut every link at once
The first version left links alone until their certificate was withdrawn, and trusted the reconnect to be quick. Its test passed,
since nothing was lost. On the port at scale 0.1 it was an outage: all links went in the same millisecond, each side took that for
a refusal and rested for up to a second, and every shard held an election.

| Replacing the authority | Longest gap | Brakes on time |
|---|---|---|
| Links cut at the withdrawal (two runs) | 770 ms, 630 ms | 75%, 80% |
| Links moved at the renewal (two runs) | 0 | 100% |

Now a node whose certificate changes calls again while the old connection works. The caller leaves the old one for the other side
to close, which would otherwise see it end first and suspect a crash.

## New files were shared half decoded
The thread sanitizer failed one CI run with a race in `ASN1_STRING_cmp`, after five runs that had passed. OpenSSL decodes a certificate's extensions
when it is first used, and the dialer's thread and the main thread had both begun a handshake under freshly loaded files. At start-up this never showed,
because the constructor verifies the node's own certificate, which happens to decode the authority's.

OpenSSL publishes the result with an atomic flag that the sanitizer cannot see in a library built without it, so this was probably no real race.
The list of withdrawals is sorted on first use too, and there the test of its flag is outside the lock.

| Four threads shake hands at once after each of 30 changes | Runs with the report |
|---|---|
| As it was | 10 of 10 |
| Certificates decoded and lists sorted before they are shared | 0 of 100 |

Suppressing reports from libcrypto was the other way. It would also hide two threads using one session, which is the mistake that we could really make.

## Floods
Handshakes are on the main thread when called and on a dialer's thread when calling. Failures are counted for each address and not
in all, since a shared limit would let one stranger lock out the cluster's own nodes. On loopback that protects nobody.

A client's work is rationed by time and not by bytes, because five bytes are enough to ask for a whole status. It is
counted for each holder, or more connections would buy more. Half a thread was chosen to stay clear of the 95% at which a worker
loses its real-time priority; it is now a quarter for all but operators. `client_bench` still gets 1,000,000 messages a second each way, on 1.14 cores against 1.03 before.

Subscribers' work happens outside their requests, where each scanned up to 256 KiB a round, so they now share a bound. With 550
connections that subscribe from the start, the brakes' p99.9 was 26.7 ms with a bound of 1 MiB and 27.7 ms with 256 KiB, against 6.7 ms
in calm. So the scan was not what was left of that cost.

`client_flood` then showed these causes, on the port at scale 0.25. Brakes' p99.9, in single runs where calm gave 4 to 5 ms:

| After | Status without pause | 240 subscriptions, read | From the start |
|---|---|---|---|
| Neither of these, on a noisier machine (calm: 11 ms) | 16 ms | 16 ms | 14 ms |
| Subscribers share a pass; writes are rationed, and a flood's stretches are 0.25 ms | 4.6 ms | 28 ms | 48 ms |
| Hang-ups are rationed too | | 9, 13 ms | 11 ms |
| Subscribers that are behind share a pass as well | | 87 ms | 8 ms |
| What is gathered is charged by size | | 28 ms | 13 ms |
| A pass serves each output about twice at most | | 17 ms | 18 ms |

- Encrypting and writing for a client was not counted at all.
- The worst stall was not the flood but its end: giving back the buffers of 240 connections in one round.
- Charging for writes came too late, since each connection could first pile up a mebibyte.
- The shared pass copies an entry for each subscriber, and its bound counted only what it read.

The first guess for the stall was that all subscriptions join the shared pass at once. Admitting one a round changed nothing (42 ms), and was dropped.
The cause of the last 10 ms was not found.

## Other users of a host without keys
The node checked who called it, and nothing else. Its UDP sockets shared their port by `SO_REUSEADDR`, which any user may join. And while a node was down, anybody could listen at its address, and
its peers and clients would talk to that.

`SO_REUSEPORT` shares a port only within one user, and one more socket holds it between links. That does not help against whoever binds first, or the moment after a peer dies. Keeping such links on TCP would,
but most of our tests of real nodes have no keys, and would no longer have used datagrams. So these are encrypted all the same, under a secret that crosses the checked TCP connection.

A caller cannot ask who owns the far socket until that has been accepted, and asking about the listener instead would race with a restart. So it sends only its greeting, and checks once it has the answer.

## Keys after a long time on TCP
Packets over TCP use up numbers, and the receiver held only the present key and the next, so that no forger could make it derive one. After 8 million packets no datagram opened again.
It could have followed the numbers that came over TCP, but then the cipher would depend on being told. Now it derives any later key from a keyed HMAC, and keeps it only if the packet opens.

| A forged datagram | Of this key's era | Of a new one each time |
|---|---|---|
| 32 bytes | 0.20 µs | 0.74 µs |
| 1,400 bytes | 0.54 µs | 1.06 µs |

## Open files
The limits of 2,048 handshakes and 4,096 clients a thread took no notice of the process's own. Under a limit of 1,024, idle callers took every descriptor, and logs halted.
Holding spare descriptors for the logs would have needed a hook in every `open`, users' too. Instead the node adds up what its plan can need, and callers share at most half of the limit.
A connection carries its seat from thread to thread, so those that wait for a stuck worker count too.

Ending a silent call used to count as a failure of its address, and 200 of those shut out the good callers there. On loopback that is everybody.

## Fuzzing
libFuzzer with ASan and UBSan found nothing:

| Target | Inputs | Edges reached |
|---|---|---|
| `frame` | 1.3 million | 268 |
| `parcel` | 3.3 million | 769 |
| `consensus` | 4.8 million | 233 |
| `batch` | 4.4 million | 622 |
| `question` | 3.7 million | 1,034 |
| `request` | 0.4 million | 8,943 |
| `segment` | 87,000 | 1,993 |

These are runs of a few minutes. `request` feeds a running shard and then restarts it. Its first version took an exception from
inside the shard for a refusal, which would have hidden a dead worker; the figure is from after that was mended. `segment` gives a
changed header a right checksum, or nothing would get past it. Frames from peers are only decoded, not fed to a shard.

Reading the code found what the fuzzer's small inputs could not: a 16 MiB request of empty items decodes to over two million of
them on a worker. The count is now checked first.
