# The node's side of a vehicle's tick

**The problem.** A vehicle's tick cost the edge 32 µs and the workers 46, and 3,000 vehicles leave the nodes 40 for everything. A model on the real tunnel had the edge at 10 to 13, and a bare probe at 8.
In a trial with switches, not waking the worker for each batch gained 9. [The tick's datagram](ticks.md) is the other half of this design.

**Method.** Processor time of each kind of thread, from `/proc`, divided by the ticks owed, in the seconds after the surge. `perf` gave the shares. Every run had 16 cores of a host on which compilers ran at idle priority, so costs are higher than on a quiet one and differ by a tenth or more between runs. Each figure is of one run.

## What was built

| Part | Before | Now |
|---|---|---|
| A seat's calls | Two: a publisher's and a subscription's, on the tunnel's courier | One, on a line |
| Readings | A `Publish`, decoded into a variant that copied it | Packed, read in place, and checked by the same code as a `Publish` |
| A receipt | An action of its own in the commit gate, which made its entry pressing | One action for an entry, which hurries nothing. At the edge it is one store. |
| Commands | 74 bytes for 24, in a new buffer each time | About 40, in the feed's own buffer |
| Finding a call at the edge | A hash table, a map and a learnt set of addresses to fetch | Its slot is in its id. Three pointers are fetched ahead. |
| Between threads | A posted copy of each batch, which woke its taker | A mailbox that swaps buffers, and wakes only for what somebody awaits |

The new frames are frames of an ordinary call. So a detour through a follower, frames sent ahead of a takeover, the queue of a swamped shard and the simulator all carry them with no code of their own.

| µs for a tick | Vehicles, nodes | Edge | Workers | Datagrams | On time |
|---|---|---|---|---|---|
| Before, in two runs | 600, 3 | 38.7, 42.8 | 57.1, 56.8 | 3.1, 3.5 | 72%, 70% |
| Lines, packed frames and the mailbox | 600, 3 | 20.0 | 37.8 | 2.5 | 99.9996% |
| With the new cipher, reused batches and the last fetches | 1,050, 4 | 18.5 | 36.5 | 2.4 | 99.9998% |

The first three went in together, since no client can use one without the others, and the host was busier for the first row. So their gains are not known apart.

**Against the roofline.** Of the edge's 18.5, the kernel takes 12, the cipher 0.8 and our code 5.9. On loopback the kernel's share includes delivery to the vehicle's socket. So the target of 10 to 13 is missed, and at most 5 is left to gain above the kernel.
The workers' target of 20 is missed by far. Taking readings in and sending commands is now about 4 µs of their 36. The engine and the heir's replay take about 20, and the kernel 7, half of it in waking threads.

## Options

| Option | Result | Kept |
|---|---|---|
| Pings do not wake a worker that sleeps until a zone's next cycle | Workers 70.2 to 68.4 µs, and 6% fewer wake-ups | Yes |
| Readings are taken in only when the worker's own sleep has ended, and not when a peer or a sync wakes it | 65.5 to 62.2 µs, and 0.8 ms more at p99.9 | No. A worker must then know that it has not heard everything before it times anything out, and a full thread never sleeps, so it gains nothing where it matters. Built in 0b70a35b, "Try taking readings in only when a worker's own sleep has ended", and reverted. |
| Lock-free rings in place of the mailbox | Not built. The lock is taken once for a batch, and does not show in the profile. A ring would need a second path for a frame of 16 MiB. | No |
| Arrays in the worker, and checking tenures only when they change | Not built. The three tables and all the checks are under 1.5 µs, and most of that is fetching what the engine needs next. | No |

The first two rows ran side by side on the same cores, with 300 vehicles on three nodes. Fixed costs weigh twice as much there as at full size.

## Seats that are behind

After a takeover each holder subscribes at its own cursor. Feeds shared a scan of the log only while they were at the same entry, and all moved at one pace, so they seldom met. An entry of a large zone has 100 KB, of which a holder wants 24 bytes.
Now the first to pass an entry keeps an excerpt with every seat's commands, and the others read that. In a test with 40 holders, each entry is read once.

**Wrong guess.** With 1,500 vehicles on 16 cores, commands were up to 23 s old and subscriptions took 40% of the workers' own time, so we took this for the cause. With the excerpts the scans left the profile, and commands were as old as before.
Part of that profile had slid into the stop, when every feed is out of step, because `perf` itself got no core. A count in the leader then showed the feeds in step. It was the vehicles that had not come back: 171 feeds before a third takeover, and 1 to 3 for the next 5 s.
We blamed starved handshakes next, and then threads that had been dropped to normal priority, which a count of their policies did not bear out. The likeliest cause is the next section's. That load has still not been seen to recover.

## A receipt that overtook an answer

The first readings of an entry made the one action that sends all its receipts. So the receipt of a vehicle that opened its session later in that entry left before the answer to the opening, and the vehicle took the answer's lower count for lost data. A takeover then cost most vehicles their seats.
The simulator's holders accepted either order, and passed on every seed. Now any other action begins a new group of receipts, and the simulator checks the order: 2 of 61 seeds failed without that.

## A fleet that calls at once

With 600 vehicles and every node down for 6 s, restarted nodes could not reach each other for up to 4 s. One thread does a node's handshakes, in the order of their calls, and the peers' stood behind the fleet's.
Vehicles that gave up then counted as failures of their address, which on one host shut the peers out too.

Now a client's first bytes put it in a queue, of which a round answers four, and one that has hung up meanwhile costs nothing. Nodes and operators say who they are by ALPN, and are answered at once. The warnings that a peer cannot be reached fell from 18 to none.

**That did not bring the fleet back sooner, and the target of 3 s is missed.** With 600 vehicles the last lapse ended 3.9 s after the restart before the change, and 6.2 s after it. In three later runs, of 600 and 750 vehicles on a far busier host, it had not ended after 9 s.
In those, the 16 cores were full, and there were 8 to 15 takeovers. A vehicle made 15 to 22 handshakes where it needs three, at about 2 ms of its real-time thread each, and silent seats made millions of timeouts.
Two leads are in the client. A search that has had no answer for a second also dials every spare. And a tunnel that was merely idle counts that time as dead air, so it is replaced after 150 ms without an answer.

A provider with only the decoders that our certificates need was tried in a probe, since OpenSSL 3.0 walks all of them for each certificate. A handshake took 0.57 to 0.70 ms at each end without it, and 0.59 to 0.64 with it, so it was dropped.

## What roamers report

A node knows only when it sent a command. So a leader keeps each roamer's own counts for two seconds, and `fleet`, the page and the metrics show them. A vehicle that stands, or has missed over a tenth, is the trouble `starved`.
That holds up no rolling restart and ends no trial, since in a large fleet some vehicle is always entering a dead spot.

## Checks

In the simulator every other holder of a seat is a roamer with a real line, whose radio loses up to 30%, doubles, reorders and dies in either direction. The node learns of a hang-up up to 40 ms late, and takes what is still in the air.
New checks hold every holder to each command once and in order across its calls, and to no receipt or command before a majority has the entry. Of 4,100 seeds before the last fix, one failed, for a version of the settings that was taken twice.
The edge's own thread is not in the simulator. The tests of clients and the outside check of roamers cover it.
