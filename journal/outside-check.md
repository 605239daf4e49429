# The outside check

## The problem

`verify` and the simulator judge the runtime from its own log, and share its idea of what a record means. Neither shows that
a "saved" reply, a subscriber's cursor or a real sync is right. So `tests/outside` looks only at what clients and sinks see. It was
written from the promises and the docs, without reading the ordering, replication or audit code.

## Choices

- **Federates echo, and the checker does not predict.** With timeouts and stamps a run has no single right output. Each federate
  says what it saw at each tag, and the checker holds that against its senders' streams. A running hash ties each tag to all before it,
  so a state that was restored wrongly shows at once.
- **A horizon, not the stop tag.** A message that is tardy just before a stop is echoed by an action stamped after it, which nobody
  sees. So the recorder waits until each federate that can time out has heard from all its senders past the last input, and the checker
  demands everything through there. The first version also waited for that at federates fed by ingress ports, which had ended, and so
  reported a stall that was its own.
- **Publishers resend everything at each restart.** That tests the session's count far harder than resending a window would.
- **P3's upper bound is left out.** From outside, a long hold cannot be told from a slow commit.

## Can it fail?

31 doctored copies of a real record are each caught by the check that is meant for them. With `fdatasync` made to do nothing, a
power loss on all five machines gave 3,712 saved messages lost or forgotten, 32,492 differences in content and 9,026 deliveries that
were not exactly once.

## Results

No promise was broken. The runs on one machine were 18 seeds on 3 to 8 nodes, at 100 to 2,000 messages a second on each of three ports, on a busy
32-core virtual machine. The others had five nodes on 2-core virtual machines (AMD EPYC), and the clients on a sixth, at 200 a second on each port.

| | One machine | Five machines, random faults | Five machines, overlapping faults |
|---|---|---|---|
| Load | 78 rounds | 290 s | 428 s |
| Ingress messages saved | 1,556,773 | 174,000 | 256,491 |
| Deliveries to federates, on time | 8,769,210 | 948,184 | 1,365,829 |
| Deliveries to federates, tardy | 1,913,587 | 245,422 | 379,907 |
| Deliveries to sinks | 3,269,988 | 412,395 | 601,335 |
| Repeats to sinks, with the same id | 58,105 | 335 | 5,637 |
| Read by durable subscribers | 9,948,186 | 1,133,019 | 1,645,101 |
| Read by cursor | 7,783,810 | 948,549 | 1,390,481 |
| Clients killed | 5,059 | 538 | 807 |
| Faults of nodes, disks and networks | 936, and cuts | 46 | 27 |

| Fault on separate machines | Random | Overlapping |
|---|---|---|
| Power loss on one node | 6 | 4 |
| Power loss on all five | 8 | 10 |
| Partition, both ways | 6 | 2 |
| Partition, one way | 3 | 2 |
| Pause | 4 | 1 |
| Slow disk (20 to 100 operations a second) | 3 | 2, one of them on all five |
| Full disk | 5 | 2, on all five |
| Old disk | 5 | 1, after a power loss on all |
| Empty disk | 6 | 1, between two power losses on all |
| Host destroyed and replaced | | 1 |
| Loss, reordering and duplicates on all links | | 1 |

While the destroyed host was away, a second node lost power. The five shards that both held waited, as the design says. `status` was healthy
0.6 s after the empty replacement started.

## Two faults that did not bite at first

- **Power loss.** These machines keep direct writes through a power loss, and segments are written directly. So the random run says little about
  their syncs. In the overlapping run a preloaded library refused `O_DIRECT`, so that unsynced writes were dropped. The run with no syncs
  used it too, which shows that they were.
- **A full disk.** No node noticed any of the random run's five, since a steady log recycles its files. In the overlapping run a pinned
  sender was paused for 14 s on full disks. When it came back, copies on all five nodes ran out of room, said so, and went on by themselves once there was some.

## Again, with TLS and clock estimates

The runs above came before certificates, clock estimates and much else, so the check was repeated at commit `3e593a0`, with its limits unchanged.
No promise was broken, and no run that had load was repeated or left out. Every connection used TLS. The five machines were as before, with `O_DIRECT` refused throughout.
Their clocks were up to 38 ms apart at the start, and the cluster file declared `max_skew = "100ms"`. Random faults for 220 s were followed by a
minute of overlapping ones. The last column is a rehearsal at `a6acc2c`, which had TLS but no clock estimates.

| | One machine, seeds 311 to 314 | Five machines, seed 23 | Rehearsal, seed 21 |
|---|---|---|---|
| Load | 16 rounds, 3 to 8 nodes | 317 s | 367 s |
| Ingress messages saved | 649,740 | 189,948 | 220,090 |
| Deliveries to federates, on time | 4,206,075 | 1,408,551 | 1,617,756 |
| Deliveries to federates, tardy | 671,892 | 307,409 | 406,586 |
| Deliveries to sinks | 1,613,041 | 643,335 | 762,807 |
| Repeats to sinks, with the same id | 2,077 | 20,353 | 16,767 |
| Read by durable subscribers | 5,037,646 | 1,865,301 | 2,205,067 |
| Read by cursor | 3,700,996 | 1,420,531 | 1,721,980 |
| Clients killed | 788 | 575 | 686 |
| Faults of nodes, disks and networks | 192, and cuts | 47 | 48 |

| Fault on separate machines | Seed 23 | Rehearsal |
|---|---|---|
| Power loss on one node | 5 | 5 |
| Power loss on all five | 9 | 10 |
| Partition, both ways | 6 | 7 |
| Partition, one way | 8 | 2 |
| Pause of 3 s | 1 | 6 |
| Slow disk (30 or 100 operations a second), once on all five | 7 | 7 |
| Full disks on all five: once with a power loss, and otherwise with a sender paused for 13 s | 4 | 5 |
| Old disk, once after a power loss on all | 3 | 3 |
| Empty disk, once between two power losses on all | 3 | 2 |
| Loss, reordering and duplicates on all links | 1 | 1 |

Every node reported a full disk in both runs, and went on by itself. At `a6acc2c` the control with `fdatasync` doing nothing failed as it should, with 4,017 saved messages
lost or forgotten after one power loss. Seeds 301 to 303 also passed on one machine at `803e86e`. One start on five machines came to nothing, because four
nodes joined after tag 0 and were refused. No host was destroyed this time, and no clock was stepped.

Using the product as an operator showed two faults in `status`, both fixed. It called a node safe to restart while its copy was recovering, even if the shard had no
leader or was pinned there. And it said "waiting to hear from copy 1", though copies' numbers are shown nowhere.

## Again, with leases and overtaking

The old federation would hardly have lost let-out work. Both sinks hung on a client, and a subscriber makes its shard write at once. So it gained two chains that no client feeds, each
with a sink, and all subscribers now stay away at times. Three new faults strike then. The horizon had trusted the latest message to prove the earlier ones, which overtaking made untrue, so federates now count.

That it reaches the new paths was shown with planted bugs, on five nodes.

| Bug | Result |
|---|---|
| Never be bound | Seed 401: a sink had two commands that the history contradicts. |
| Repeats are not dropped | Seed 401: a federate got a message twice and was quarantined, so `progress` failed. |
| Bind only the events before the bound (a real bug: leases.md) | Missed by seeds 401 and 413. In 411 and 412 a sink had 3 and 8 commands that the history contradicts. |

These runs had that bug fixed, but not the last two of leases.md. Each is two rounds, at 100 messages a second on each port, with the logs on the disk of a busy 32-core virtual machine.

| | Seeds 401 to 404 | Seeds 421 to 425 |
|---|---|---|
| Nodes; load average | 3 and 5; about 20 to 120 | 3 to 8; 110 to 230 |
| Ingress messages saved | 180,501 | 481,346 |
| Deliveries to federates, on time | 1,914,149 | 5,032,247 |
| Tardy, and of those overtaken | 444,897; 5,912 | 1,035,114; 38,825 |
| Deliveries to sinks | 985,350 | 2,456,213 |
| Shards killed under a lease | 132 | 136 |
| Wrong, lost or doubled messages | 0 | 0 |
| Runs that failed | 0 | **4 of 5** |

- Seeds 422, 423 and 425 failed `clients go on`. A publisher that started while every node was down gave up after its `--timeout` of 10 s, as its help says. The outage was that long because
  the check lists the leases before it restarts the nodes, which took up to 15 s on the starved machine. It now copies the folders, and lists the copies after the restart.
- Seed 424 failed `progress`, since three nodes died of SIGHUP as they were starting. Nothing in Tagwarden sends that signal, and the sender was not found. The run ended early, so its losses were not judged.
  The kernel sends it to a process group that is orphaned while a member is paused, and the nodes shared the check's group. Each now has its own, as under `tagwarden up`.
  That is not shown to be the cause: such a signal should have ended the check too.

Both causes have since been dealt with in the check: it lists the leases after its last fault, and each node has a process group of its own.

## Leases on separate machines

Five nodes ran on 2-core virtual machines (AMD EPYC) and the clients on a sixth, at 200 messages a second on each port, with TLS and with `O_DIRECT` refused. Each run had overlapping
faults and then random ones. The second came after the two fixes that the simulator had asked for meanwhile (simulator.md). **No promise was broken**, and no run that had load was repeated or left out.

| | `e5b0cd8`, seed 41 | `b7eb872`, seed 42 |
|---|---|---|
| Load | 467 s | 337 s |
| Ingress messages saved | 279,523 | 200,688 |
| Deliveries to federates, on time | 2,270,764 | 1,567,688 |
| Tardy, and of those overtaken | 498,905; 3,176 | 394,538; 10,441 |
| Deliveries to sinks, and repeats with the same id | 1,144,254; 762 | 806,696; 197 |
| Read by durable subscribers; by cursor | 3,035,998; 1,830,202 | 2,147,359; 1,292,548 |
| Clients killed | 305 | 207 |

| Fault | Seed 41 | Seed 42 |
|---|---|---|
| Power loss on one node | 11 | 9 |
| Power loss on all five | 13 | 7 |
| Disks read after a power loss; each had logs that ended under a lease | 63 | 31 |
| Partition, both ways; one way | 11; 6 | 8; 6 |
| Pause of 3 to 14 s | 4 | 2 |
| Slow disk (30 operations a second), mostly on all five just before a power loss | 5 | 2 |
| Full disk, on one node or on all five | 3 | 2 |
| Old disk | 4 | 1 |
| Empty disk | 5 | 4 |
| Host destroyed and replaced, while a second lost power | | 1 |
| Packet loss: 3% on all links, with reordering and duplicates, or 10% on one node's | 1 | 2 |
| `restart` of all five in turn; `drain` just before a power loss | 1; 1 | 1; 0 |

- With `fdatasync` doing nothing, one power loss at `b7eb872` gave 3,486 failures of `saved is kept` and 13,948 of `same content`. So unsynced writes were dropped.
- Filling the disks once and pausing a sender no longer made a write fail, though the nodes lowered their quotas. With a writer that kept taking whatever was freed, four nodes in the first run and three in the second ran out of room, and went on by themselves.
- A node that had been paused for 14 s warned that the clients' host "floods this node with bad calls", probably for the calls that they had given up meanwhile. No client suffered.
- One start came to nothing, because four nodes joined after tag 0 and were refused.

## A second list of promises

The promises were listed again from the manual, and the list was held against the checker's code. Its README had been read first, to run it. Nine that a client can observe were not checked,
mostly because the check judged only the final streams and never *when* something was seen.

Each new check has a doctored record that it catches. These bugs were also planted in the runtime, one at a time (seed 502, three nodes, one round).

| Planted bug | Caught by | Also by an older check? |
|---|---|---|
| Work under a lease leaves before a second copy has it | `majority`, once | No |
| A leader commits on its own disk alone | `majority`, 3 times | `progress` |
| Timers catch up through a clean stop | `ticks`, 557 times | No |
| A sink's lag is capped at 250 ms, so that a stale command passes for fresh | `lag`, 27,962 times | No: `stale` trusted the lag |
| `--from-start` begins with the next message | `from start`, 12 times | No |
| A tag behind the port's progress is taken | `refused`, 115 times | Only with the new publisher |
| Sinks lose the last 20 ms before a stop | `stop`, 8 times | `sink`, but not at the last stop |
| Subscribers are given leased work before its commit | **Mostly missed**: `order`, in one run of five (seeds 502 to 505) | |

The last is hard to see from outside, since the lost work is made again the same and a cursor mostly lands where it was. Cursors on the leased shards were added for it, and caught nothing.

Two wrong guesses:

- **The clients' clock would do as the origin.** It is late by as long as `status` takes to print, for which the cursor check allows 500 ms. The least of (wall clock − lag − tag) over all deliveries to sinks
  matched the ticket's origin to 230 ns, so the checks on time use that.
- **`pulse` would time out only once for each tick.** It timed out 2,513 times between ticks in one run. That is no fault: its output also has an input and an action as declared triggers.

The short test in CI keeps its federation, clients, faults and seed. The new clients are behind `--more-clients`.

## The release on separate machines

Five nodes ran on 2-core virtual machines and the clients on a sixth, at 200 messages a second on each port, with TLS and with `O_DIRECT` refused. The runs with three copies had random
faults and then a minute of overlapping ones. The rehearsal came before the new checks and clients. **No promise was broken**, and no run that had load was repeated or left out.

| | `f24da4e`, seed 52 | `f24da4e`, one copy, seed 53 | Rehearsal at `92d1d58`, seed 51 |
|---|---|---|---|
| Load | 211 s | 46 s | 236 s |
| Ingress messages saved | 126,663 | 27,530 | 141,411 |
| Deliveries to federates, on time | 1,106,820 | 258,968 | 1,224,133 |
| Tardy, and of those overtaken | 132,572; 6,108 | 10,837; 0 | 146,968; 1,111 |
| Deliveries to sinks, and repeats with the same id | 510,996; 388 | 111,253; 79 | 561,765; 222 |
| Read by durable subscribers; by cursor | 1,351,174; 654,346 | 292,788; 174,765 | 1,494,504; 869,090 |
| Backdated messages refused | 676 | 160 | |
| Clients killed | 124 | 34 | 172 |

| Fault | Seed 52 | Seed 53 | Seed 51 |
|---|---|---|---|
| Power loss on one node | 3 | 6 | 8 |
| Power loss on all five | 8 | 6 | 8 |
| Disks read after a power loss, and of those with a log that ended under a lease | 28; 28 | 36; 23 | 33; 33 |
| Partition, both ways; one way | 6; 7 | | 4; 1 |
| Pause of 3 or 12 s | 3 | | 5 |
| Slow disk (30 operations a second), once on all five just before a power loss | 4 | | 7 |
| Full disk, once on all five with a power loss | 7 | | 5 |
| Old disk, once after a power loss on all | 5 | | 8 |
| Empty disk, once between two power losses on all | 3 | | 5 |
| Loss, reordering and duplicates on all links | 1 | | |

- With `fdatasync` doing nothing, one power loss at `f24da4e` gave 2,840 failures of `saved is kept`, 13,246 of `same content` and one of `refused`. So unsynced writes were dropped.
  The first start of that control came to nothing, because four nodes joined after tag 0.
- In seed 52 every node ran out of room, said so, and went on by itself. No host was destroyed, and no clock was stepped.
- Two warnings misled. A node said once that the clients' host "floods this node with bad calls"; in the rehearsal that followed its pause of 12 s. And nodes advised 24 times to open UDP ports that were open. [Both are fixed](transport.md#warnings-that-misled).
- On one machine, 24 runs with the new checks passed on the commits between those two, with 3 to 8 nodes and 1 to 3 copies, at load averages of up to 300.
- Under the thread sanitizer at `b1f67ee`, with a load average over 100, both runs of the short test stalled in endless elections after an old disk. One at `f24da4e` passed in 81 s, on a quiet machine.

## Replays, overwritten modules and long blackouts

The promises were listed again after four changes. A client can observe two of them here, and each got a check. The last build before the changes served as the planted bug.

| Promise | Check | That older build | Now |
|---|---|---|---|
| A replay that differs gets no receipt | `replay`: between a publisher's runs, its session is replayed with one saved value changed | 31,445 wrong receipts (seed 611) | None |
| The module's file may be written over | A fault that empties and rewrites it | Federates crashed at once, and `progress` failed (seed 612) | Survived (seeds 601 to 603) |

Both are behind options, so the short test keeps its clients, faults and seed. It passed 21 runs of 21 under the thread sanitizer, in 63 to 221 s on a busy machine.
The quota across shards needs a federation of its own, and the pace of catching up is a promise about time. That catching up loses nothing is what the second run below shows.

Five nodes ran `98119fd` on 2-core virtual machines (AMD EPYC) and the clients on a sixth, with TLS and with `O_DIRECT` refused. The first run had 190 s of random faults and then 70 s of
overlapping ones. The second had long outages, so its publishers were given `--timeout 120s`. **No promise was broken**, and no run was repeated or left out.

| | Seed 62 | Seed 63 |
|---|---|---|
| Load; messages a second on each port | 317 s; 200 | 177 s; 400 |
| Ingress messages saved | 190,194 | 212,079 |
| Deliveries to federates, on time | 1,614,937 | 1,396,665 |
| Tardy, and of those overtaken | 234,644; 1,371 | 350,463; 3,440 |
| Deliveries to sinks, and repeats with the same id | 759,792; 465 | 638,779; 97 |
| Read by durable subscribers; by cursor | 2,018,425; 1,248,437 | 1,844,966; 1,398,073 |
| Backdated messages refused; changed replays refused | 955; 59 | 411; 28 |
| Clients killed | 218 | 122 |

| Fault | Seed 62 | Seed 63 |
|---|---|---|
| Power loss on one node | 6 | 3 |
| Power loss on all five | 7 | 3: for 25 s, for 15 s, and again at once with a sender kept away for 10 s |
| Disks read after a power loss; each had logs that ended under a lease | 26 | 12 |
| All five killed | 1 | |
| Partition, both ways; one way | 7; 6 | 1, for 15 s; 0 |
| Pause of 3 or 7 s | 6 | |
| Slow disk (30 operations a second), once on all five just before a power loss | 6 | |
| Full disk, once on all five with a pause and a power loss | 4 | |
| Old disk, once after a power loss on all | 4 | |
| Empty disk, once between two power losses on all | 5 | |
| Host destroyed and replaced, while a second lost power | | 1 |
| Loss, reordering and duplicates on all links, with a power loss | 1 | |
| Module written over on all five | 1 | |

- With `fdatasync` doing nothing, one power loss gave 1,644 failures of `saved is kept` and 54,280 of `same content`, among others, and the run never settled. So unsynced writes were dropped.
- On full disks all five nodes lowered their quotas, but only two ran out of room. All went on by themselves.
- `status` was healthy 1.5 s after the destroyed host's replacement started. No clock was stepped.

### Again after the last change to slices

[Slices now stay long with a backlog](sealing.md), so `3f15a71` ran once on the same kind of machines: seed 884, 194 s, 200 messages a second on each port. **No promise was broken.**

- The record had 116,190 saved messages, 1,136,653 deliveries to federates (137,199 tardy) and 464,017 to sinks (268 repeats). Durable subscribers read 1,236,802 messages, and cursors 798,384.
  531 backdated messages and 33 changed replays were refused.
- The faults came in a random order: power loss on one node 3 times and on all five 5 times, 3 partitions (one of them one way), 2 pauses, 2 kills, a slow disk, a disk that ran out of room,
  2 old disks and 2 empty ones. One old and one empty disk followed a power loss on all. Clients were killed 140 times.
- The control without `fdatasync` was not repeated.

## Other code, a lost sender and endless microsteps

The check had passed 0.1.0, which [gave a sink one id twice](new-code.md), [held a guard for a node that never came back](leases.md) and [let one federate stop its shard](microsteps.md).
It had never changed the code, had always brought the sender back after 3.5 s, and had believed `status`. These were added from the manual, and run against 0.1.0 on one machine.
A wrapper read that release's `healthy` as `copies_current`, and a preloaded library stalled its syncs.

| Fault | 0.1.0 | Now |
|---|---|---|
| All killed, and started with other code | Seeds 16 and 17: `same content`, 70 and 84 times, with no quarantine | Passes |
| `restart` with other code | Seed 7: nine federates quarantined | Passes |
| A pinned sender stays away | Seed 4: `decides`, no command for 28 s | Passes |
| Endless microsteps | Seed 2: the reader stopped at 2 s for good, nobody was quarantined, and `status` was healthy | Passes |
| `stop` and all nodes killed | Seed 8: `decides` and `health`, no command for 39 s | Passes |
| A parked client | Seed 10: `health`, after 20 s | Passes |
| Swapped lines; a tag in Unix time | Seed 10: `replay`; `refused` | Passes |

Decay was not run against 0.1.0.

- **Other code is a copy of the witness with two constants set**, and not a second build. So a run can deploy any number of editions, and choose after the kill from which tag one differs.
- **`status` is recorded twice a second and judged afterwards**, against the sinks' own clocks. So `decides` and `health` need not know what the faults were, and work on separate machines. They allow 10 s and 16 s, and so find only standstills.
- **The spinner has a federation of its own**, since a quarantine suspends every stop.

Wrong guesses:

- **Syncs of 50 ms would be enough to lose steps.** On 0.1.0 that gave quarantines, and never one id twice. The killed nodes' logs, held against the sinks, had every step in five kills of six: writes go on while a sync is slow.
  The scout and the sentry now wait for their commits anyway. So syncs stall outright, while the subscribers are away, and the new `gong` shares a shard with a bare timer. It was then 780 to 890 ms ahead of every disk, in three kills of three.
- **A stop could be killed and the nodes started after its tag.** 0.1.0 survives that. They must come back before it.
- **Current copies would be enough to replace a disk.** In seed 912, at `210367f`, a node was wiped 2 s after a start with other code, once `status` said so. Its pinned shard still needed the earlier code, and stood for the remaining
  six minutes, so `progress` failed. Nothing was lost, and `status` named the cure. For a while the check copied the code over as advised, 8 times in 6 rounds of only those faults. That hid a false go-ahead.
  Now [`status` waits](new-code.md#replacing-a-disk), and the check copies nothing.

These are all the runs of two rounds or more with `--more-clients --more-faults`, on one machine at load averages of 50 to 220. The first two columns came before the gong and the stalled syncs.

| | `210367f`, seed 912 | `210367f`, seeds 911, 913 and 914 | `1191dff`, seeds 921 and 922 | `e6e39be`, seed 931 |
|---|---|---|---|---|
| Nodes; rounds | 5; stuck in the first | 5, 3, and 5 with one copy; 10 | 5; 7 | 5; 2 |
| Ingress messages saved | 245,654 | 1,170,952 | 842,375 | 263,187 |
| Moves of federates to other code | 25 | 390 | 273 | 78 |
| Earlier code copied by hand | Not yet done | Not yet done | 2 | 0 |
| Broken | `progress` and `new code`, as above | Nothing | Nothing | Nothing |

### On five machines and a recorder

One run at each commit, with buffered writes. A power loss of all five was a freeze and then five cuts within about 2 s. Neither run broke a promise, nor did a local run of two rounds at 9cb4077.

| | 047e3b8, 344 s | 9cb4077, 241 s |
|---|---|---|
| Power losses of all five; of one | 6; 6 | 3; 4 |
| Of the first, those followed by other code; by a pinned sender that stayed away | 2; 1 | 2; 1 |
| Partitions; pauses | 3; 2 | 3; 2 |
| Messages saved | 102,993 | 71,988 |

In the second, a disk was emptied at the first go-ahead after new code, and its shard recovered unaided. With the first came a control in which a sync did nothing. It broke `saved is kept` 718 times, so those cuts do drop writes.

## Chained outages and a publisher's 10 s

On a busy host the short test sometimes failed because `publish` gave up after its 10 s. The check was at fault. Its seed always cuts a node off from 37 to 43 s, while its other faults follow each other, so a slow host slides two kills onto that cut.
In a run that showed it, a publisher waited for 10.1 s. About 8 s of that were the faults themselves, its shard had a leader 1.4 s after the cut, and the receipt came within another 0.6 s.

| Option | Verdict |
|---|---|
| Excuse that one pattern | It was tried, and another chain failed. |
| Only a longer timeout | A stuck client would pass, since every client is killed within 16 s. |
| Wait for receipts after each fault | No outages would be chained any more. |
| Note each wait of 10 s, and judge it by the faults that were dealt | Chosen. Nothing changes until then. From there the same process must recover, with no kill or further fault to help it. Time with no fault is counted in answers of `status`, which slow down with the host. |

The check still needs a processor. That run had the lowest priority, and when the host's load passed 80 its nodes starved. So it failed `progress` and `clients go on`, and no other check.

## Power cuts during moves, edits and backups

Killing a process loses no unsynced write, so one machine left a question open. Do heirs, seats, spools, moves, edits and backups keep their promises when a power cut drops such writes?
Five hosts are the fewest on which one can be lost for good while another loses power and copies still have somewhere to go. The clients need a sixth.

Three federations ran at once on five virtual machines of 2 cores, so that each cut hit them all.

| Federation | What its record shows |
|---|---|
| The witness | The five promises, sinks, cursors and edits. |
| The fleet | Seats, sign-offs and spools. Two more vehicles had their spools on disks that lost power. |
| A quay, whose script is not in this repository | Ten vehicles as clients, half of them on a lossy radio, two roamers, guards with heirs, and a ledger. Two of its backups were restored afterwards, and the ledger had to come out exact. |

An operator kept applying settings, code and changes with a stop, adding and retiring nodes, and taking backups. Writes were buffered, and each sync was held for up to 2 ms.
Before most cuts of the first run, syncs stalled for up to 1 s and the files were summed. All 51 disks that were compared afterwards had lost writes. In a control with no `fdatasync`, one cut broke `same content` 156 times.

| At f6f9677e | Hosts by name, 360 s | Hosts by address, 510 s |
|---|---|---|
| Power losses of all five; of two; of one | 10; 2; 4 | 11; 0; 7 |
| Partitions; empty disks; hosts lost until their copies moved | 2; 1; 1 | 10; 0; 0 |
| With a cut in their middle: new code; changes with a stop; additions and retirements; backups | 1; 0; 4; 22 | 5; 7; 8; 22 |
| The witness's saved messages; the fleet's billed moves; the quay's poses | 107,835; 14,697; 297,890 | 153,003; 18,579; 348,960 |
| Exact restores | 2 | 2 |

Nothing was lost and no answer was wrong, and the fleet and the quay passed both runs. The witness passed neither.

- In the first, `apply` of code or with a stop was refused hundreds of times with "no answer". A call gave up while a host's name was being looked up, and every test had used addresses. That is fixed.
- Its sinks' files were gathered 16 s before its end, so `sink`, `stop` and `decides` failed for that end. `lag` failed until the check was told that the recorder's clock was 104 ms behind, and not within 100 ms.
- In the second, the operator's script tried for three minutes to retire a node with a pinned federate, which was rightly refused. Only `progress` failed.

In both, a new node lost power between its addition and the making of its folder, and then refused to start without `init --replace`.
Apart from these runs, power was cut straight after `backup`, `restore` and `change`. Each result started, and had every saved message.

## Relays, closed connections and names

| On one machine | Result |
|---|---|
| `--long-faults` on 24 nodes, seed 2101 | Passed. |
| A ledger of 26 accounts on 26 nodes, with no timer, so that nothing is sent in a calm. Calms of 33 s came before edits and stops, with relays or the ledger's node dead or frozen. | Billing was exact, and within 1.5 s of each step. But with frozen nodes `apply` waited its whole timeout at each stage, and the first run was given up there after 150 s. |
| Every operator's job, with a name, a folder and a key for each node, in C++ and Python | Passed, once that look-up was fixed. |
| A spool that works two shifts before tag 0 | Billing saw its moves as 1, 4, 2, 5, since it had two seats at once. [That is fixed](seats.md). |
| The quay with a black box | In one run of two, the box lacked a tardy record from the last entry before a change, and did not say so. It now records those entries after the change. No script hit that moment again, so the outside check has not shown the fix to work. |

## After the last fixes

The whole check was repeated at 764908c5, once for each kind of run. **No promise was broken.**

The five hosts went by name, and had the faults of the first run above and four more cuts. That made 13 power losses of all five, 2 of two and 5 of one in 350 s. Again all 51 disks that were compared had lost writes.
Cuts came in the middle of 6 edits of settings, 2 of code, 2 with a stop, 7 additions or retirements and 19 backups, of which one gave up. No new node needed `init --replace`. The control was not repeated.

| Where | Run | Record |
|---|---|---|
| Five hosts | The witness | 97,920 saved messages, 1,361,302 deliveries to federates (168,378 tardy) and 674,426 to sinks |
| | The fleet | 15,941 moves in 326 tenures |
| | The quay | 298,270 poses, 25,865 jobs and two exact restores |
| One machine | `--long-faults` on 24 nodes, seed 2301 | 32,763 saved messages |
| | `--more-faults --more-clients`, seed 2302 | 25,644 saved messages |
| | `--fleet`, seed 2303 | 3,658 moves |
| | The quay with a black box | 163,460 poses, 33 takeovers and two exact restores |
| | The 26 quiet nodes, and the named hosts in C++ and Python | Exact billing |

- `apply` still waits out one whole timeout if a node froze just before it, and then succeeds.
- The five hosts were 80 to 93% busy and had slowed syncs, so they say nothing about deadlines. Each roamer made about 1,600 fail-safe stops, against 530 to 910 in the two earlier runs, and the cause was not looked for.
- The lookout's chain there takes longer than its maxwait even in calm. So in all three runs the wait for health passed over `uninformed`.

## Limits

- Clocks on the separate machines were taken to be within 100 ms, so there `never early` says nothing about a 20 ms maxwait. On one machine it allows 5 ms.
- `majority` is judged only on one machine, where the check knows when each node was down.
- No run had direct writes that a power loss could drop, or a torn 4 KiB block. Only the simulated disk tears writes.
- The runs on separate machines are minutes long and lightly loaded, at 4,000 to 10,000 deliveries a second.
