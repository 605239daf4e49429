# Replication

A shard's log must survive any number of restarts, and one disk at a time that comes back old or empty.
Failover must fit in 100 ms, and the same code must run in a seeded simulator. The code is in `src/replication`.

## Why not libraft

Debian's only Raft library is libraft 0.15. It has pre-vote, leadership transfer and a pluggable `raft_io`, so it
could have run in a simulator. Reading `raft.h` settled it; nothing was measured.

| We need | libraft 0.15 |
|---|---|
| A copy that may have forgotten its votes | Trusts `raft_io.load`. The way back is a membership change, which needs a leader, so it is no help after a site-wide power loss. |
| No wait for a disk on the shard's thread | `set_term` and `set_vote` have no callback: they return when durable. |
| Gigabytes of log, read back on demand | `load` returns every entry in memory, and `raft_io` has no read. |
| Snapshots inside the log, and thinned entries | A separate snapshot of a whole state machine. |
| One payload shared by the disk, two sockets and the owner | `raft_apply` takes ownership of a `raft_malloc` buffer. |
| Pinned leaders, staggered timeouts | Neither. |

Each row reaches into the protocol, so we wrote it.

## The restart rule

The starting rule: a restarted copy takes a fresh incarnation, hears from both others, pulls the best log, and
never votes in the term that it adopts. Working through it gave these changes.

**One round of answers is not enough.** X acknowledges entry e, and loses its disk. Y tells the new X that it
lacks e. Y then gets e, and the leader commits it on the two acknowledgements without having synced it. The
leader crashes, and tells X that it lacks e too. X joins, and a committed entry is on one disk. So the first round
only voids acknowledgements, and the target comes from later rounds. It costs one round trip.

**The target is each peer's least answer.** The latest answer runs away under load, and the first may name an
unsynced tail that a crash then destroys. Any answer after the first round covers what X helped to commit, so the
least does.

**Incarnations are random and unordered,** because an old disk would repeat a counter. A leader that meets a
different one moves to a new pass number, and takes only acknowledgements that echo it. A delayed greeting from a
dead incarnation therefore costs a round trip and nothing else.

**Emptiness is on the disk.** A replacement that restarts in mid-recovery looks merely restarted, and two of those
would have refilled each other. The ballot's incarnation stays 0 until recovery ends. The halt for two empty disks
ends if an operator vouches for the third.

**`created` is a claim to check.** Two created copies start without the third only if the peer has never seen a
term or another incarnation of the asker, and the third stays silent for two election timeouts. Otherwise the
full rule applies. The price: if two copies begin and one dies before the third has ever started, the shard waits.

**A pulled log overrules ours only while it is the better one,** judged for each entry, since its sender is not a
leader and may have changed since it answered. Pinned shards use the same pull before they stand.

With two copies both disks hold every commit, and the rule reads "hear from the other".

What no rule can see: two old disks at once, an old disk with `copies = 1`, an old disk that is vouched for, and a
copy created a second time whose only reachable peer has never heard from anyone. A copy that later meets a leader
contradicting its committed entries halts.

## Elections

Copies time out in order, one heartbeat apart, leaving out the leader that they replace. A copy that refuses a
pre-vote because its own log is better stands at once. Vote requests leave before the candidate's own sync, so an
election costs one sync and not two. A candidacy outlives its timeout, so slow disks need no backoff.

Timers run on time spent awake: a gap between calls counts as two heartbeats at most. That one rule keeps a paused
follower from standing and a paused leader from thinking itself cut off.

From the leader's death to the first commit of the next term, in simulated milliseconds. 2,000 seeds a row, with a
10 ms heartbeat, a 50 ms timeout, 1-2 ms each way, and a sync every 3 ms. The owner's own start-up is not included.

| Fault | p50 | p99 | max | Second elections |
|---|---|---|---|---|
| Silence | 64 | 67 | 68 | 0 |
| Silence, 1% loss | 64 | 71 | 87 | 0 |
| Connections break 3 ms after the death | 16 | 20 | 20 | 0 |

## Streams

Each entry is one message with its payload as the shared body. An acknowledgement carries the follower's whole
state and is sent once for each sync. Plain go-back-N would resend a window at every reordering, so a follower
keeps early entries, and asks again only when a gap lasts a quarter of a heartbeat. Real loss still resends from
the gap onward; selective resending may pay if copies ever travel as datagrams.

A follower that is far behind skips to the `needed_from` of a *committed* entry. With the last entry's, it could
become the best log while still incomplete: it could not lead, and would vote for nobody else. A gap under 256
entries is streamed instead, which keeps the follower's history.

| Limit | Value |
|---|---|
| In flight to a follower | 8 MiB; 2 MiB in catch-up |
| Catch-up rate, while the other follower carries the commits | 64 MB/s plus twice the log's growth |
| Unsynced at which a follower takes no more, and a leader hands over | 16 MiB |
| Unsynced at which a leader refuses proposals | 64 MiB |

These are reasoned from the port's load, and not tuned on real disks or links. The windows cap a stream at
8 MiB, or 2 MiB, for each round trip.

A scenario test found one leak. A follower with a stuck disk looked empty after each skip, so it was sent 1,900
entries in 500 ms that it could not store. It now reports no room until the skip is durable.

## Evidence

**Random faults.** 320,000 seeds gave no violation, with 259 million entries committed under faults, and every
shard was healthy within 2 s of their end. A seed has about 40 faults in bursts: power loss on one
copy or all, old and empty disks, pauses, one-way cuts, stuck, slow and full disks, and loss, doubling and delay.
`TAGWARDEN_SEEDS` and `TAGWARDEN_FIRST_SEED` choose the seeds of `replication_test`; the default is 1,000.

**Planted bugs.** The first scenario tests missed five of these eleven, and three slipped past both kinds of test.
Each is now caught by a scenario. The random test is weak wherever a bug needs three faults within milliseconds.

| Bug | Failing seeds of 6,000 |
|---|---|
| Join without reaching the target | 3,617 |
| Acknowledge before the sync | 827 |
| Vote while recovering | 374 |
| Hear from one peer only | 246 |
| Vote before the ballot is synced | 2 |
| One round; no voiding; vote in the adopted term; count while recovering; commit an earlier term's entry; let a worse log overrule | 0 each |

**The spin model** (`tests/spin`) has three copies and two entries. It holds with two terms and two restarts
(6.3 million states, 19 s, the one that ctest runs), two terms and three restarts (31 million), and three terms and
one restart (3.7 million). It fails as it should with one peer, one round, no pull, or a vote in the adopted term.
It has no trimming, pinning or first start, and its appends are never delayed.

Two guesses were wrong. We expected the one-round rule to lose an entry within two restarts. It does not, because the
crashed leader recovers the entry itself; the loss takes one more fault. The model and the random test now also
check that a committed entry is on two disks whenever none is old, and the model then fails at once. We also expected a
violation without voiding, and found none in 10.9 million states (before that check was added): the second round
already makes the copy fetch whatever it had acknowledged. Voiding stays, because the leader should not count a
disk that is gone.

## An explicit role

A copy's role had to be inferred from four optionals and flags, and nothing said which of their combinations could occur. Nine functions that read as questions also moved timers, set flags or sent messages. That is a poor base for quicker takeovers or changes of membership.

| Option | Verdict |
|---|---|
| An enum beside the optionals | The two could disagree. |
| Raft's follower and candidate as separate roles | A copy may stand in one term while it canvasses for the next, and a recovering copy follows a leader too. Those stay inside `Election`. |
| One variant that holds each role's own state | Taken. `roles.hpp` lists the transitions, each of which checks where it starts, and every poll ends by checking the role's invariants. |

Questions are now `const`, and a timer is set by `wake_at` alone.

To show that nothing else changed, we hashed every message, wake time and status in all 117 replication tests, 1,500 random seeds among them. The hash was the same before and after, and so were all of the simulator's counts over 400 seeds. The change adds about 190 lines.
