# The heir

## The problem

A node that was cut off cost the port 700 to 1,050 brake decisions. An election came after 45 ms of silence, and a replay after that, where the path has 23 ms of slack. A node that sent 15 ms late was never silent, so nothing reacted.

The unreleased ea2f285 had an heir that missed nothing on one box. But it made over 1,000 takeovers a minute on 100 calm machines, and it lost to no heir on a real disk. So the takeover had to be quick, had to see lateness, and must not breed.
[Takeovers](../docs/internals/takeovers.md) has the rules. The code is in `replication/lookout`, `replication/election` and `shard/recover/standby`.

## Seeing lateness

| Option | Verdict |
|---|---|
| Quick heartbeats and a short timeout | Sees only silence. An earlier trial changed leaders 4,000 times in 30 s on 16 small machines. |
| Time each commit | A disk that is slow for all three would depose every leader. |
| Each message promises the next and echoes the last answer, with separate rules for one stall and for a habit (ea2f285) | The measure is kept, since it covers pauses, cuts and delays in both directions on one clock. |
| **The same measure, with one debt** | Taken. Time past a tolerance adds up, and punctual time pays off an eighth as much. One long stall and a run of short ones are then the same rule. |

The lookout's clock stands still while its own thread oversleeps, or a stall of the whole box would look like the leader's.
It is not as quick for a slow line as for a pause: 33 ms against about 20 in the scripted case. Nothing is answered during the first silence, so no echo is overdue when the late stream resumes.

## The election

The votes are as they were, so the Spin models did not change. Three things were added around them.

- The heir's pre-vote asks only whether the third copy finds the leader late too. An answer that takes longer than the tolerance is void, since that heir would be late as well.
- The third copy may have more of the log, and always has if the leader is deaf. It then sets its vote aside for the heir in the same save that raises its term, and gives it once the heir has fetched the rest. So the fetch overlaps the two syncs of that save.
- A pull says where the asker's log ends, which saves a round trip.

Fetching before the vote would be simpler, but a leader that is only late keeps adding entries.

## Keeping false alarms from breeding

| How they bred in ea2f285 | Now |
|---|---|
| Every host stalled now and then, for about as long as the wait. | The wait is at least twice the worst stall of the median second, over 15 s. Faults of 2 s hardly move a median. It lengthens only the debt's limit and not the tolerance, or a leader that is always late would pass for normal. |
| Two changes in 10 s were free, for ever. | Four in a minute are free, and six is the limit. |
| A new heir's replay made its own node late. | An heir replays only when its thread would sleep, and after its frames have left. A cold one rests a third of the time, and none is named in a leader's first 100 ms. |
| An heir was no better than its leader. | Its own stalls pay off the leader's debt, and after a long one it accuses nobody for 0.4 s. |
| A false alarm beside a slow disk stopped a shard for several syncs. | The wait is at least the heir's last sync. |
| The shard went back to a machine that still limped. | Each copy counts its lapses over 20 s, and the leader compares them with the other two copies'. An absolute limit would keep shards away for good where all hosts are busy. |

At first a shard went back half a second after a single stall, so that a false alarm would not leave one node with two shards for long. That was a wrong guess for [small machines](separate-machines.md), whose hosts really stall for 8 to 30 ms. Half of their changes of leader were handbacks, often to a host that soon stalled again.
The heir now keeps the shard for 20 s, unless its thread is over half busy.

## Where the time goes

From nine takeovers and handovers of shards with 2,500 federates, on a busy machine, with syncs of 1 ms. The heir stood 12 to 17 ms after the fault.

| After it stood, ms | |
|---|---|
| 2.4 to 4.4 | It has won. A ballot takes two syncs. |
| 3.1 to 5.4 | The log is replayed, and the leader is made. |
| 4.7 to 7.9 | The first entry is committed. |
| 6.2 to 8.9 | The senders' first parcels have come. |

Subscribing before the first commit would save about 1.5 ms of these. It needs the term in each link's session, and was not built. The connections are made ahead.

## What failed

- **Two shards on one thread.** On 4 nodes the first version missed more than no heir did, 663,000 to 1,108,000 decisions against 469,000 to 525,000 in three faults. A thread was over half full with one shard. [Followers now have threads of their own](threads.md) there.
- **The nearest heir.** With the probation, one node came to lead three shards, and a run of `--chaos` missed 61,000. A follower that already leads for another node is now the second choice.
- **A quick handback with many clients.** They had no tunnel to the restarted node yet, so the handback now waits for their redials.

## The figures

Scale 1 on 32 cores, with logs in memory and syncs of 1 ms. Each `--chaos` run went on beside the other rows, so the machine carried two ports, and the cores are higher than they would be alone.

| Decisions missed | With no heir | With heirs, six runs |
|---|---|---|
| One node of 8 cut off | 698 to 1,047 | 0 in all |
| One node of 8 sends 15 ms late | 753, with 7% blind, in one run | 0 in five, and 10 in one; at most 0.03% blind |
| 4 nodes: a cut, a delay and a starved node, of 3.6 million | 469,000 to 525,000, before followers had threads | 0, and 1,859 to 3,975 in five |
| `--chaos` on 8 nodes, of 13 to 14 million | 55,000 to 68,000, with one seed | 3, 563, 1,078, 1,396, 1,509 and 5,414, with six seeds |
| `--vehicles` at scale 0.25, a cut and a pause, of 742,000 | Not run | 297 to 403 |

Three of the six runs had the quick handback, and three the wait of 20 s. They cannot be told apart, since most heirs' threads were over half busy there.

| Cores, three runs each | With no heir | With the first heir |
|---|---|---|
| 4 nodes | 3.98 to 4.44 | 4.41 to 4.59 |
| Scale 0.01 | 0.74 to 0.87 | 0.81 to 0.90 |
| Free-running on 8 nodes | 7.43 to 7.68 | 8.46 to 8.83 |

Those nine calm runs had no takeover. One of the free-running ones missed 3,724 decisions in a stall that was not traced. The heir alone costs about a tenth more processor time.
At scale 0.1, two of 8 nodes were lost 21 s apart, and nothing was missed.

## What the cores buy

4b15a14e has heirs, [threads for followers](threads.md#threads-for-followers) and [overlapping syncs](commit-thread.md#overlapping-syncs), and 2ca6df47 has none of them. They ran in turn, three times each, with one seed and one setting at a time.
`git show 5b338eb4:docs/performance.md` has the table. Much else changed between them, so these runs do not say what each change did.

**Twelve of the thirteen settings took more cores, in every run.** Only a single node, which has no followers, stayed in its range. By the medians the calm port went from 3.5 to 4.9 cores, or 38% more. Scale 0.01 took 10% more, free-running sensors 16%, syncs of 5 ms 45%, and pinned sensors 51%.
The host kept the later build waiting longer, but that does not explain the rise: a whole pass took 1.27 times the processor time, and 1.28 times in the one pair where both waited under 3 s.

| Setting | 2ca6df47 | 4b15a14e | More cores |
|---|---|---|---|
| One node of 8 cut off | 1,191 missed in each run | None | 29% |
| One node of 8 sends 15 ms late | 522 missed and 10.5% uninformed in each | None of either | 23% |
| 4 nodes on one disk | 143, 391 and 2,544 missed | None | 26% |
| Syncs of 5 ms | 89.85% informed, and 47 to 51% of plans on time | At least 99.987%, and every plan | 45% |
| Three times the port | 83, 3 and 12% on time | 100, 5.6 and 100% | 34% |
| All nodes killed for 3 s | 39 to 49% on time | 47 to 49% | 36% |
| Pinned sensors | None missed | **5,149 missed in one run** | 51% |

Earlier runs on loaded hosts priced each change on the calm port: about a tenth for the heir, 0.8 to 0.9 cores for the followers' threads, and up to 0.3 for overlapping syncs, apart from one run on a stalled host. Together that is about the 1.35 cores seen here.

The trade is kept, because the port is judged by its deadlines when a node or a disk falters, and the first four rows went from missing its target to meeting it. A federation that meets no such trouble pays and gains nothing that was measured.
**For pinned sensors the trade is not shown to pay.** They cost five more cores, though pinned shards never fail over. Their misses came in the pass that waited longest for the host, but were not traced, so they may be the code's.
The p99.9 also rose from 9 to 10 ms on a single node, and from 12 to 13 ms in one run with gateways.

## What is left

- **Clients on a radio need about all the time that the budget leaves**, [even when they follow during the vote](last-misses.md).
- **A large shard's backlog.** It has two or three ticks to make up, and each takes 3 to 5 ms.
- One handback stood for 36 ms in a traced run. A successor could pass for warm while it waited for its disk, and could drop its replay in mid-handover. Both are mended, but neither was shown to be that cause.
- Of 4,000 fresh seeds of `RandomFaults` with heirs, none lost an entry. Seed 900921, with quick repairs, ended with two copies stuck in recovery, one of which doubted the other's log. It had [nothing to do with heirs](vacancy.md#stalls-that-were-traced).
- The gain of each rule against breeding was not measured by itself. Most have a scripted case in `replication/heir_test.cpp`.
