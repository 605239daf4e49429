# Why a stall outlasted itself

## The problem

On contended hosts, a short stall sometimes left the port late for seconds. With free-running sensors it also [cost more decisions than with 541f04e3](cost-of-a-commit.md#looking-for-those-misses-again).
The suspects were the guest that gives way, the replay in spare time, the worker's rest, a backlog taken for a surge, and sealing by slack. **The regression came from none of them.**

## Finding it

A throw-away trace printed each leader's work every 50 ms. After a late start it caught two shards that stayed 92% busy for seconds, against 55% in calm. Their ticks were punctual, while some of their readers were over a second behind.

Real runs varied too much to compare builds, so the port itself ran in the simulator. Charging each turn its real processor time showed the same state, but the host's speed changed twofold within a run.
A fixed price for each step, visit, search and copied message made runs repeatable. The prices were guesses, scaled so that a calm thread is as busy as a real one. Its figures are called *simulated* below.

## A late zone made one step in each sweep

A federate that was over 20 ms behind the ticks counted as a backlog. All of those shared the first 0.25 ms of a sweep, and made one step each after that.
But the port's maxwaits are 23 to 29 ms, so one late sender made a backlog of every zone. A free-running zone has up to 20,000 tags a second. Once sweeps grew long it fell behind, and its guards waited for it.
Each sweep then searched again for the sender of every such guard, which kept the sweeps long.

541f04e3 had this trap too. Timing out in the visit (41f25066) added searches, and that was the regression.

| Decisions missed, simulated at scale 0.5 | Lidars 400 ms late for 1 s, threads 58% busy | The same, on threads a quarter slower | Each thread stalls for a fifth of 1.5 s |
|---|---|---|---|
| 541f04e3 | 13,903 | | 38,262 |
| ccea1b71's rule | 18,276 | 196,073, and late to the end | 52,325 |
| The same, with no timeout in a visit | 14,260 | | 39,894 |
| Every visit gets a cycle of tags | 0 | 10,439 | 35,129 |
| A backlog first gets one step for each input | 0 | 1,821 | 34,889 |
| **Two steps for each input** | 0 | 1,881 | 34,386 |

The equal visits were built first, in 138ac5a7, since they delete a rule. That was wrong: a hundred readers of a dense backlog then made their shard's ticks a quarter of a second late.
One step for each input did two to five times worse than two in simulated surges. Holding ticks back until the agenda is empty gained 1%.

Real runs had the first column's fault, side by side, three times. 541f04e3 missed 184,000 to 215,000 decisions, and fe6341f3 missed 2,300 to 7,600. Much else changed between those.

## A held surge flooded its receivers

A surge [runs in its shard's spare time](punctual-first.md#a-hot-zone), but its readings are live work for whoever receives them. Three shards with time to spare kept a fourth 250 ms behind.
The receiver cannot put them off, since fresh messages share their parcels. So its acknowledgements now say how late its ticks are, and a held surge pauses for twice that. One pause does not prolong another, so it always goes on.

| Twenty times the readings, two seeds | No pause | As long as the lateness | Twice as long | And two steps for each input |
|---|---|---|---|---|
| Decisions missed, simulated | 72,355; 73,477 | 4,659; 5,152 | 3,562; 2,691 | 1,652; 616 |
| On time outside the surge, in single real runs | 92.6; 99.7% | 99.8; 99.1% | | 98.9; 99.94% |

The real runs had logs in memory on a busy host, and only the first seed flooded a shard there. On a disk that other work kept busy, two runs were 70 and 73% on time. The simulated misses that are left come mostly in the surge's first 0.2 s.

## A lowered worker lost its shard

At three times the port, a pause of two nodes for 300 ms was followed by six takeovers, 0.3 s after it had ended. Three of the four leaders that were looked at had just been lowered to normal priority, and then got 5 to 25% of a processor.
Their probes had waited for one window of 100 ms, which is common on a busy host. A probe now has five windows. The price is that a saturated worker on one core leaves the others only its rests for 0.6 s, where that was 0.2 s.

A saturated worker was also only 88 to 92% busy, where a rest of a sixteenth allows 94%. A rest that ends late now counts in full. That was not measured by itself.

| One run each, at a load average of about 140 | On time | Takeovers | Punctual again after |
|---|---|---|---|
| Without those two | 86.8% | 17 | 1.7 s |
| With them | 90.7% | 5 | 0.9 s |

The first of those builds also had the trial below.

## Tried, and taken out

While it waits out its maxwaits, a shard keeps two or three ticks of messages in queues of their own, and those are cold. Fetching both ends of each ahead saved leaders and heirs 3 to 4% then, and cost them up to 6% in calm, in three pairs of runs.

## What is left

- **Late work is still dearer.** With all lidars late, a leader of the aligned port is 66% busy against 45%, and makes twice the entries. The profile of the difference is flat.
- So three times the port, whose leaders are 66% busy in calm, has a second stable state at 40 to 80 ms late. On a quiet machine 4508358e stayed in it from its start in one run (57% on time), and from a pause on in another. That was before the changes to priority, and was not repeated there. The simulator does not show it.
- No build bears a host that withholds 17 to 66 s from a run of 6 to 18 s. A late node, slow syncs and a real disk were then 48 to 56% on time with 541f04e3, and 25 to 85% with 4508358e. Those ports are aligned, so the zones' trap is not their trouble, and whether they had regressed is still neither shown nor ruled out.
- A pinned node's return cost bystanders nothing in two runs with logs in memory. Its script, on a disk that other work kept busy, failed twice.
- The scattered `burst` was not measured on a machine with room for it.
- The hot path has one rule and three constants more than before, and none fewer.
