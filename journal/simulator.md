# The simulator

## The problem

The replication layer and the ordering core each had a random test, and both were clean. Nothing ran them together with the log, the links, snapshots,
trimming and clients under faults. Most of the bugs below lay between those parts.

## One run

A seed makes a federation of up to 8 hashing federates on 1 to 5 nodes, with 1 to 3 copies, pins, skewed clocks, and logs so small that they are trimmed,
thinned and read from disk within a second. It picks its own subset of 23 kinds of fault, and injects them in bursts as little as 0.2 ms apart, so that they land
in elections and recoveries. Then the faults end, and the federation must get well and stop. A run is about 3 s of simulated time.

Faults stay within what the design promises to survive. One copy of a shard at a time is old, empty or damaged, never an only copy. Nobody vouches for such a
disk, and a machine is rebooted after a failed sync.

## How the history is known

Reading the leader's disk at the end misses what was trimmed, and asking the copies what is committed trusts the code under test. So a probe on each log
keeps every entry that was ever appended, by index and term, with the true time at which a majority had synced it. The history is the chain behind the
latest such entry. If a committed entry is lost and overwritten, whatever was released from it is then missing from that chain.

| Checker | Fails when |
|---|---|
| P1 to P5 verifier | `tagwarden verify` finds a violation in the whole history. |
| P1 replay | A federate, run again from its first tag with no snapshot, differs. |
| P2 clients, subscribers, sinks | A saved message is lost, doubled, reordered or retagged; a subscriber or sink misses one. |
| P3 true time | The log's clock is not the host's, or an overrun has no matching fault on that host or outlasts it. `busy` always fails. |
| P5 wire, frontiers, subscribers, sinks | Something was let out that the history lacks or contradicts. |
| release | Something was let out before a majority had synced it. This needs no crash to follow. |
| copies | A copy stores or reads an entry that is not the one first written. |
| halt, quarantine, takeover, abort | One happens with no fault to explain it. |
| liveness | 30 s after the faults, a copy is not current, a client is not served, or a stop makes no progress. |

## Bugs found

Each has a test in `tests/recovery`. The rates are rough: most bugs were seen once before they were fixed.

| Bug | How often | Fix |
|---|---|---|
| **Trimming went by the round that the last entry names, synced or not.** On a full disk a trim overtakes stuck entries. After a crash the log ended in an entry whose round was gone, and an only copy halted for good. | 1 in 4,000 | Go by an entry that is committed and synced. |
| An idle shard reported itself drained before its stop was committed, so a complete stop could be lost. | 1 in 35,000 | The stop counts as work to wait for. |
| A copy that was refilled after damage took its own start for the process's, and ended a stop by itself. | 1 in 4,000 | The worker's clock keeps the start. |
| Between a release and the next leader, a late message got no verdict where the log says one is due. `verify` reported P4. | 1 in 400 | That leader takes no more input. |
| A node that started with its clock 200 ms ahead, and had it put right, took a new stop for an old one and ended it. | 1 in 25,000 | The start is dated back by the monotonic clock. |
| A handover straight after a freeze had its overruns recorded as `frozen`. | 1 in 12,000 | An outage is blamed only for its own tags. |
| A federate that lowered its maxwait while behind made its next tags overdue at a stroke. They were recorded as overruns, often `busy`. | 1 in 12 | The hold counts from the change, as it does from a late arrival. The verifier agrees. |

The last is a gap in the definition more than in the code: no runtime can run a tag before the maxwait that makes it late has been set.

## Failures that were the simulator's

- A busy loop across shards ran at a tenth of real time, so its stop took minutes. That is the known price of one exchange for each tag. A stop now has
  30 s from the last progress, and 25 minutes in all.
- A quota below what a healthy shard holds refuses ingress for ever, as it should. After the faults, a refused publisher gives up its unsaved messages.
  So "there is room again in the end" is not checked.
- Reads of 1 KiB took as long as a sync, so a follower that fell behind could never gain. They now take a quarter.
- Two overruns did have causes: a failed handover just after a recovery, and a pause while a clock that had stepped back was catching up.

Two such failures are still open, in 3 of 60,000 seeds:

- A shard that writes 11,000 entries a second outruns the simulated disk's 1 KiB reads, so a refilled copy never catches up, and liveness fails. With reads four
  times as fast the same run recovers within 2 s. A second seed failed with the same picture.
- A loop at a thirtieth of real time, with its backlog in a snapshot every 10 ms, was cut off at 3 GB of kept history. It was still advancing, and was not checked.

## Planted bugs

One at a time, with seeds from 1. None slipped through.

| Bug | First failing seed | Caught by |
|---|---|---|
| Release one entry before the commit | 1 | release |
| Judge a doubled parcel | 3 | P2, P4 and P5 verifier |
| Vote from an empty disk | 162 | release (an acknowledgement that the history lost) |
| Skip the sync of entries | 1 | liveness; at seed 2 also P2 verifier, P5 wire and release |
| Take a silent peer for absent | 72 | P4 verifier |
| Trim what a durable subscriber needs | 3 | P2 subscribers, liveness |
| A new leader stamps below the ceiling | 751 | P5 frontiers |
| Checkpoints leave out sessions | 11 | P2 clients |
| Sleep 6 ms past a deadline | 2 | P3 true time |
| Thinning drops a sink's messages | 172 | P2 sinks |
| Trust a restarted disk | 159 | liveness, release |
| Restoring a snapshot drops its timeouts | 41 | P1 replay, quarantine, liveness |

The verifier caught only two of the twelve at their first seed. Most leave a history that is consistent in itself.

## Figures

A seed takes about 45 ms of CPU. 8,000 took 17 s with 20 jobs. The hunt used seeds 1 to 50,000. The aim was then 100,000 fresh ones, and only **60,000** were
run, on a machine that was too busy for more:

| Seeds | Wrong answer or lost message | Other failures |
|---|---|---|
| 25,000, before the two fixes for clocks and causes | 0 | 3 from those two bugs, and 2 of the open kinds |
| 35,000, after them | 0 | 1 of the open kinds |

| Reached in those 60,000 | |
|---|---|
| Simulated time | 51 hours |
| Faults | 1,078,192 |
| Disks empty, old, damaged (found and refilled) | 65,254; 38,968; 41,668 (4,176) |
| Takeovers by the planned node, and by another | 665,644; 95,308 |
| Entries committed, and written but never committed | 66.6 million; 125,480 |
| Thinned entries read, and sent to a copy | 4.9 million; 500,180 |
| Stragglers; quarantines; seeds that used the shelf | 77,519; 20,389; 15,317 |
| Timeouts; tardy messages | 30.3 million; 11.3 million |
| Overruns: recovering, frozen, capped, busy | 2,584,998; 185,489; 11,923; 0 |
| Stops under way during faults: complete, suspended | 20,844; 6,327 |
| Checked: deliveries, messages and frontiers on the wire, saved messages | 150 million; 50 and 40 million; 3.5 million |

## What it does not reach

Work takes no simulated time, so P3 is checked for logic and not under load. Sockets, handshakes, threads, the data folder, the client library and code that
crashes or hangs are outside it. Limits of megabytes, such as the cap on uncommitted work and the links' windows, are never met. A bug that needs three faults
within milliseconds is still better hunted by the replication tests and the spin model.
