# The warm heir: from the election to the next decision

## The problem

[The heir](heir.md) is elected about 12 ms after the port's leader stops. The first maxwait on the path of a brake is 17 ms, so the shard has 5 ms to be informed, and some 20 to be on time.
In the simulator a cut node's shard served again after 140 ms. An heir that had to replay from the snapshots still took 37-157 ms after its election.

The simulator's figures are from `tagwarden-sim --load`, where a seed owes 30,000-120,000 decisions. A tick that goes blind on one node is about 45, so a difference of that size is one event.
The port's are at scale 1 with logs in memory, on a 32-core box whose load average was 15-65 from other work. Its cores can be compared only within a row.

## What each change gained

| Change | By itself |
|---|---|
| The heir replays to the end of its log, committed or not. It left the side thread, where a replay begun before the first round had stayed for good. | With a trial election after 8 ms: 12 cuts missed nothing, where 3 had missed 6,978. The port on 4 nodes went from 1.91 to 2.35 cores. |
| Links are set up while the first entry is being committed, and frontiers go in the parcel that ends a backlog. | In one traced seed the heir had its senders' frontiers 3.7 ms sooner, and its own first parcels left 0.7-1.2 ms sooner. |
| A takeover gets its turn by when it is due. It used to come last, so it waited for all the live work of its thread. | With the grace below, which changed nothing in cuts: starving, 12 seeds, 958 missed → 1; cuts, 76 blind → 19. |
| The new leader feeds its voter from where that log ends. The first append used to be refused, and everything sent twice. | One round trip. 30 cuts: 192 blind → 113. |
| A leader that has logged all its work goes on as the heir. | Repeated pauses, 18 seeds: 5,655 missed → 0. Each of those pauses came just after a handback, while the heir was cold. |
| A round of snapshots follows 45 ms of work, as well as 6 MiB. | 18 cuts: 49 missed → 0, all in one seed. Repeated pauses: no change. |
| After a takeover, inputs get half of the outage, not a whole maxwait. | Nothing unless a sender is late as well. A scripted case with a maxwait of 40 ms released its oldest tag 40 ms after the takeover, and now within 35. |
| A shard at work logs its ceiling 10 ms ahead. An idle one backs off to 50. | In a scripted case the first stamp was 30 ms ahead of the clock, and is now level. |
| A replay prefetches from the records that are coming. | The runtime's part of the heir's samples, against the leader's: 0.15-0.19 → 0.12-0.13, or about 0.08 cores. `tagwarden replay`, whose caches stay warm, gains nothing. |
| Every copy of a shard with deadlines keeps connected to its peers' leaders. | Not measured. A leader's first subscriptions already made those connections, but nothing made them again after a restart. |

Leases needed nothing: the first entry grants one, so the second leaves under it.

## Where the time goes now

The port on 4 nodes, with 5,000 federates in the shard, in one traced cut:

| After the election, ms | |
|---|---|
| 0.1 | The log is replayed. |
| 0.9 | The leader is made. That is some nine passes over the federates, each bound by memory. On a busier box it took up to 2.7. |
| 1.7 | The first entry is committed. |
| 2.9 | Two ticks of sensors are sealed, 580 kB. |
| 5.1 | The third copy holds them, and they leave. |

Eight runs of 6 s, with a cut, a pause, a kill or 15 ms of delay on 4 and on 8 nodes, missed none of 9.6 million decisions. Seven were 100% informed. The cut on 4 nodes was 99.97%, with one hold overrun. The longest lag was 34 ms.

## Subscribing before the first commit

Sessions were ordered by the receiver's epoch, the index of its first entry. If that entry is never committed, the next leader's may be lower, which a sender took for an old disk.
So a session now has the term as well, and only an epoch that has acknowledged something counts as evidence. A receiver that hears a hello subscribes to that copy alone, since a deposed leader would answer too.

## Going on as the heir

| Option | Verdict |
|---|---|
| A round of snapshots just before a handover | The rebuild is shorter, but still there. |
| Snapshots in memory, into a fresh state | The same, though it is safe by construction. |
| **Keep the state, and drop what held only under that leader** | Chosen. What an input was known through stays, since it is true under any leader. |

It needs an empty open batch. So a handover waits until all is proposed, and for its length the leader leaves parcels and clients' requests unread.
A paused leader has mostly taken in a parcel before it hears that it is deposed, and then rebuilds. Only a second machine's failure would notice.

## An heir that replays differently

A replay used to live for moments. One that lives on would have kept a federate broken for good after one difference, and the next false alarm would have quarantined it.
It now starts afresh once a snapshot is past the difference, and is not warm until then.

## Not kept

| Tried | Result |
|---|---|
| A round each second while there is an heir | 5-8% fewer bytes to the copies, and no fewer cores. One of two calm runs had a gap of 810 ms, whose cause was not traced. |
| No flush time in a leader's first 12 ms | 30 cuts: 195 blind → 110, which is two events. Not enough for another mode. |

## Wrong guesses

- That the grace and the ceiling were among the large delays. Neither shows while the senders are well and the sensors tick by timers.
- That keeping a deposed leader's state would not matter, since only a handover leaves it clean. A machine that stalls again and again gets its shard back by a handover.

## What is left

- Of seeds 1-12, these still miss: `pauses` 3 (94 decisions), `starve` 2 (30) and `restart` 6 (43). The first and the last are one-core machines that lead two shards, and the last misses when the node returns, not at a handover.
  In `starve` 2 the leader ran half the time, and kept its shard for over 100 ms. Several more seeds overrun one hold.
- Two leaders can drive one device for a moment, and an heir gives again what it cannot know was given. In one batch of 60 runs, 48 commands came after a newer one, all under starving; the last batch, of 108, had none. Only the device can rule that out, by its tags.
- An entry is replayed whole, which can take longer than a quantum.
