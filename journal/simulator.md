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
| incidents | A copy alone cannot list every timeout, tardy, stall and takeover record of the history, or lists another. |
| quota | A copy counts fewer bytes than its entries take, or more than its files. |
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
| **A reader of old entries got one fetch of a fixed size for each wait for the disk.** A follower or a receiver that fell behind a busy shard never caught up. | 1 in 30,000 | The fetch doubles while its reader keeps waiting, up to eight times. Its test is in `src/storage`. |
| **A shard that had reached its stop began a round of snapshots for every message that still arrived.** Each copied the growing backlog. | 1 in 60,000 | Each further round waits a quarter of the time since the first, and 1 s at most. |

The lowered maxwait is a gap in the definition more than in the code: no runtime can run a tag before the maxwait that makes it late has been set.

The last two were first taken for faults of the simulator.

| Seed | Before | After |
|---|---|---|
| 2023162, 2053438: 11,000 entries a second | A copy 100,000 entries behind after 30 s, and losing | Well and stopped within 2 s |
| 2019795: a slow loop feeds a stopped shard | 3 GB, 54 s | Under 100 MB, 2 s |

That loop still runs at a thirtieth of real time, and no runtime could keep up with it. Two federates on different nodes answer each other for up to four
microsteps at every millisecond, each answer needs the one before, and the network takes 1 ms each way before any commit.

## Allowances, and their review

Five changes were made to clear failures that seemed not to be the runtime's. A later review found that each let more through than it had to.

| Allowance | What it let through | Now |
|---|---|---|
| A loop across shards can be slower than real time, so a stop has 30 s from the last progress, and 25 minutes in all. | Any federate that ran on kept any stop alive. | Only in a federation with such a loop, and only tags over 1 s late count as progress. |
| Reads take a quarter of a sync. | It hid the fixed fetch size, and shortened the races that need a slow read. | A whole sync throughout. |
| A quota below what a healthy shard holds refuses ingress for ever, so a refused publisher gives up after the faults. | A log that never gave space back. | It gives up only if the log has trimmed all that it held at the first refusal, and is still at its quota. |
| An overrun may last 45 ms longer where a handover is possible. | It bounded `capped`, which had no bound, but loosened the other causes with no sign of a handover. | The shard must be able to hand over, and its log must show 45 ms of silence that ended after the tag. |
| A hold counts from when the maxwait was lowered. | **A federate that lowered it by 1 µs at each step hid 8 of 9 overruns in a freeze, from `verify` too.** | Only tags that the change made overdue are excused. After an outage, the simulator counts the wait under the earlier maxwait. |

Reads of a whole sync were tried throughout, and seed 2023162 failed again. A trace showed readers in four places, and every fetch at its largest. A read ends
with its segment of 8 KiB, so the disk could give about 22,000 entries a second, and each reader needed 9,000. That is the simulated
disk's limit, since it writes any amount in one sync. Real segments are up to 4,096 times as large. Faster reads after the faults were kept for a while on that ground,
but they also shortened every other seed's races, so they are gone. A seed of that kind did fail again, and the reader was changed ([below](#the-last-three-and-what-lay-near-them)).

A second review found three checks still too loose.

| Check | What it let through | Now |
|---|---|---|
| A stop's patience | In a federation with a ring of shards, any federate's progress renewed it for all. | Each federate has its own 30 s. Only a ring of federates across shards renews it, for itself and what it feeds. |
| A quota too small for a healthy shard | It trusted the runtime's count of stored bytes. | It reads every entry from the disk. At the end each copy's count must lie between that and the size of its files. |
| P3 after an outage | It allowed the longest earlier maxwait and the largest shift, using the runtime's own rule. | It keeps its own list of the maxwait and shift in force at each moment. |

20,000 seeds under these found no bug in the runtime.

Outages lasted a second at most, so one seed in 20 now has one of 1.5 to 12 s. Taking nodes away was the first try. Only 9 seeds of 3,000 then had a bulk shard send a backlog over 1 s old,
since most nodes hold a copy of every shard and the sender stopped too. Now the frames to one shard are dropped instead, more often where a bulk shard feeds another: 18 seeds of 2,000.

The `release` checker fires first on any early output, so it was not known whether the others would notice a contradiction alone. With `--lying-disks` a log calls entries synced up to 40 ms early.
Of 400 seeds, 53 then failed P5 wire, 22 P5 frontiers, 22 P2 clients, 12 P5 sinks and 4 P5 subscribers. A test now demands each. Loop reports are not checked on the wire, only through what they cause.

The first 100,000 seeds with whole-sync reads found one more bug (seed 6059798). A deposed leader told a durable subscriber a place that had since been acknowledged and
trimmed, and the next leader refused that cursor. No message was lost. That answer now waits for a commit, as a session's does.

With these in place, 55,000 fresh seeds gave 3 failures, all from the review's first idea of a loop: one that the planner finds among ports. Federates can
also wait for each other through different ports, as slowly. Any ring of shards now counts, and those seeds pass.

One more overrun did have a cause: a pause while a clock that had stepped back was catching up.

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

### In the leases

Again one at a time, with seeds from 1.

| Bug | First failing seed | Caught by |
|---|---|---|
| Ignore the bound | 15 | P3 true time, P5 sinks |
| Never be bound | 15 | lease, P5 sinks |
| A timeout is routine | 64 | release |
| Ingress is routine (with its session's record) | 8 | release |
| No lease needed | 2 | release |
| No second copy needed | 4 | release |
| Repeats are not dropped | 167 | P4 and P5 verifier |
| No rewind | 167 | P4 and P5 verifier |
| A restarted copy is whole at once | 15 | lease, P5 sinks |
| End the bound too soon | 15 | P3 true time |
| Take a lease while tardy messages are owed | 73 | lease |
| Bind only the events before the bound (a real bug: leases.md) | 1,082, the only one in 1,500 | P3 true time; `tests/recovery` catches it at once |

The `lease` checker was added for three of these. An unbound leader was caught only if it also timed out: after seed 15, not until 1,173. Now all that left from a lost entry needs
a later bound, and the next is seed 142. A lease over owed tardy messages passed 1,500 seeds. The rule against it then failed the real code too, in seeds 309 and 449.

A bound tag could at first be late by any amount, since the checker did not know when a frontier arrived. It now follows each link's parcels as they are delivered, and the excuse ends
once every inbound channel is known past the tag. That times 5,211 of the 5,693 such overruns in 600 seeds. The rest are in shards with a client-tagged port, or behind a link that was overtaken
or never showed that frontier, and only liveness limits them. No planted bug has tried this check: the one attempt crashed the engine instead of delaying it.

## Figures

A seed takes about 45 ms of CPU. The hunt used seeds 1 to 50,000. The first fresh seeds still found bugs:

| Seeds | Wrong answer or lost message | Other failures |
|---|---|---|
| 25,000, before the two fixes for clocks and causes | 0 | 3 from those two bugs, and 2 of the last two bugs |
| 35,000, after them | 0 | 1 of the last two bugs |
| 100,000 (5000001..5100000) at 3e593a0, with faster reads once faults end | 0 | 0 |
| 100,000 (6000001..6100000), with whole-sync reads | 0 | 1: the durable subscriber's place, since fixed |
| 100,000 (7000001..7100000) at 8385dbb, after every fix | 0 | 1, since fixed |

That one is seed 7088226, a failure of liveness. Its follower does not catch up within 30 s with a shard that writes 16,000 entries a second, which looks like the kind described
above but was not traced. Sealing fewer, larger batches while earlier ones wait cured it ([sealing](sealing.md)).

| Reached in 5000001..5100000 | |
|---|---|
| Simulated time | 85 hours |
| Disks empty; old; power lost on one node, and everywhere | 77,421; 78,322; 156,150 and 78,619 |
| Takeovers by the planned node, and by another | 1,102,946; 159,665 |
| Entries committed, and written but never committed | 107 million; 204,672 |
| Thinned entries read, and sent to a copy | 8.1 million; 875,644 |
| Stragglers; quarantines; seeds that used the shelf | 146,100; 33,336; 25,076 |
| Timeouts; tardy messages | 40.9 million; 15.6 million |
| Overruns: recovering, frozen, capped, busy | 5,157,049; 365,599; 24,782; 0 |
| Stops under way during faults: complete, suspended | 35,065; 10,566 |
| Checked: deliveries, messages and frontiers on the wire, saved messages | 231 million; 75 and 63 million; 5.9 million |

### With leases

Seeds 8000001..8100000 ran twice on ten 8-core virtual machines, in 3 minutes and at 88 ms of CPU a seed. Neither run had a wrong answer or a lost message, and **neither was clean**.
Other changes came between the two commits, so most seeds took another course.

| Seed | `e5b0cd8` | `b7eb872` | Cause |
|---|---|---|---|
| 8048991, 8062278 | liveness | | **A shard never had a leader again after a power cut.** A copy pulled an entry of several megabytes, which took longer to cross than an election timeout. Its source seemed silent, so it gave the pull up and threw the entry away, for ever. It now waits twice as long as such a stream turned out to need. That alone cures both seeds at `e5b0cd8`. |
| 8060725 | P3 true time | | A bound ended while a quarantined federate had lost steps to make again, since its actions were unknown. It now goes by that federate's floor. |
| 8036739 | liveness | liveness | A follower got 1,000 entries a second from a shard that wrote 2,000. See below. |
| 8037882 | | liveness | A log with a quota of 48 KiB was not trimmed for 30 s, behind a loop that ran at a sixth of real time. See below. |
| 8078310 | P3 true time | P3 true time | The checker was wrong. It took a host's clock to run evenly between two batches, and a step of 30 ms came just before a pause. It now reads the same span of true time off the clock's known settings. |

| Reached at `b7eb872` | |
|---|---|
| Simulated time | 113 hours |
| Disks empty; old; power lost everywhere | 121,441; 73,900; 86,635 |
| Leaders bound by a lease | 123,059 |
| Let out and then lost: messages and frontiers; messages to sinks | 30,163; 3,796 |
| Timeouts; tardy messages | 79.1 million; 26.3 million |
| Overruns: recovering, frozen, capped, busy | 7,768,293; 426,471; 23,359; 0 |
| Checked: deliveries, messages and frontiers on the wire, saved messages | 377 million; 119 and 95 million; 7.9 million |

### The last three, and what lay near them

Each fix to the runtime has a test that needs no seed.

| Seed | Bug | Fix |
|---|---|---|
| 8036739 | **A reader of old entries could be slower than the log for ever.** One sync writes any amount, but a fetch ended with its segment and at eight times its first size. With entries of 5 KB that was one for each wait. A follower and a link shared those waits, and both fell behind. | A fetch crosses segments. It doubles, up to 32 times its first size, while the log grows by more than half of it during the wait. |
| 8037882 | **A federate that always had over 256 KiB waiting never got a snapshot.** Its log and its replay grew without end. A slow loop is not needed: a delay of 10 s on 50 KB/s does it. | It gets one once three times its backlog has been logged ([commit and release](commit-and-release.md)). |
| None: found by reading | **A shard that filled up while it waited for a client refused that client**, whose messages alone could drain it. A simulated publisher may give up at a quota and send only its progress, which would hide this. | It takes them ([quota](quota.md)). |
| 13000234, with few kinds of fault | A log at its quota was trimmed past an incident keeper that had not moved for 250 ms. An only copy on a slow disk lost timeout records. | The keeper has 5 s, from when it holds the log up. |
| 9033365 | **Saved messages were lost.** A receiver took a parcel from a leased entry, and began a new session before its next seal. That parcel's acknowledgement then bore the new session's name. The sender had lost the entry, and took its new one under that index for delivered. The receiver then lost its own unsynced entry, and the messages were never sent again. | A new session drops what is not yet sealed from the acknowledgement. |
| None: found by reading | A late `Subscribe` could reach a sender's next leader on the same node, which then took its predecessor's acknowledgements, with the same effect. | An acknowledgement names the leader whose entries it counts. |
| 14006793, and probably 9078279 | A handover that failed was given up after the lengthened election timeout, so the shard stood still for over 100 ms. | It has the usual timeout. |
| 17002413, with few kinds of fault | The `quota` checker was wrong. It counted entries that a write had left on a full disk, and the run ended before the retry. | It first waits, for up to 1 s, until that log no longer finds its disk full. |
| 9125013 | The P3 checker was wrong. A tag waited behind bound ones, and then a handover began. The checker added a handover to a recovery or a freeze, but not to a bound. | The handover's 45 ms count from when the bound let go of the tag. |

Any change to the reader gives seed 8036739 another course, so its passing proved nothing. The fix was therefore also switched on only after 20 MB of log. The run was the same through its first second, and then got well.

The loss needed two crashes in a row and one window of milliseconds, and over 200,000 earlier seeds with leases had missed it. The checker of acknowledgements looked at the last entry with messages, and not at how far they let
the sender forget. It now checks both, and fails that seed three seconds earlier, where nothing was lost.

Aimed runs changed the draws for a while, and were not kept.

| Aim | Seeds | Failures |
|---|---|---|
| A quota of 48 KiB and a long outage in every seed | 4,001 | 0 |
| Only clock steps, pauses and orderly exits | 15,001 | 0 |
| Up to eight federates, at the highest rate | 3,001 | 0 |
| Mostly power losses, with slow and full disks | 6,001 | 13000234 |
| A quota of 48 KiB, with slow, full and empty disks | 3,000 | 17002413 |
| Restarts, failed syncs and bad links | 5,000 | 0 |
| Pauses, a bad network and handovers | 5,000 | 0 |

Unchanged draws, as the code moved on:

| Seeds | Code | Failures |
|---|---|---|
| 30,001 from 9000000 | Before these fixes | 0 |
| 29,600 from 9030001 | With the first three | 9033365 |
| Two runs from 9061001 and 14000000, ended early, and 1,000 from 9060001 | `8cbcf29` | 9078279, 14006793 |
| 25,000 from 9100001 and 9120001 | `c1c4847`, `bc70504` | 9125013 |
| 19,000 from 9133001 | `cd76903`, `7b9c3b5`, after every fix | 0 |
| **100,800 from 20000000** | `764d34f` | **0** |

## What it does not reach

Work takes no simulated time, so P3 is checked for logic and not under load. Sockets, handshakes, threads, the data folder, the client library and code that
crashes or hangs are outside it. Limits of megabytes, such as the cap on uncommitted work and the links' windows, are never met. A bug that needs three faults
within milliseconds is still better hunted by the replication tests and the spin model.

## The review of the allowances for `capped` and `frozen`

A model that wrote neither judged both old checks wrong, and both new ones too loose. Its changes were made as it gave them, and it has not read the result.

| Cause | Was still excused | Now |
|---|---|---|
| `capped` | Every sender of a shard with any short copy | Only if the receiver's leader is short, and has said that it cannot hold that link |
| `frozen` | Any message within 500 ms of the last, after a freeze of any length | Only another shard's, for as long again as the freeze lasted |

The time of arrival is still the product's own record. Seeds 1 to 1,500, 601 cramped ones and the three that had needed an allowance pass.

A second model, which wrote none of it, read the result against the manual.

| Allowance | Verdict |
|---|---|
| `frozen`, for a message that waited | As the manual has it: another shard's backlog, with no gap over 0.5 s, for as long again as the stall. |
| `capped`, when a shard is at its fence | The limit is the manual's. It errs toward excusing: spare files and the whole host's shelf count as stored, and a spell runs on for one review of the fence, and at a sender for its silence limit too. The manual's table of causes lacked the fence, and now has it. |
| How late a tag may run after either | Looser than the manual. The check allows a whole maxwait after a thaw, where the manual gives half the pause at most, and a whole maxwait after a fence, where it gives none. For `frozen` the product calls any longer wait `busy`, which always fails, but that rests on its own account. The first of these is older than the two allowances. Both have [since been narrowed](simulator-allowances.md). |

## A pause while time runs slow

Seeds 724533 (at 541f04e3) and 5900011 (at aa6c8465) failed with `nothing explains "busy"`. In both, a node's time was ahead and ran at half speed, and the node was paused.
A stall is measured on the steady clock, and holds count from its start. The time lost, which excuses them, was measured on the node's time. In the first seed that made 90 ms against 38 ms, and the rest was called `busy`.

The time lost now goes by whichever of the two has moved further, so that a leap still counts. Each seed passes at its commit with that change alone.
Our first guess had been the sleep that the worker had planned, which was only 14 ms of the difference.
