# What a worker costs when the host is nearly full

## The problem

At [full size](where-the-time-goes.md) the workers took 8.3 of the 32 cores in calm and 10 in the surge, which needed about five more than the host had. The aim was to cut a tick's 30 µs to 18. **That was missed by far: under 2 µs went.**

## Where it goes

These are cores, from samples of all processors with 3,000 vehicles on eight nodes. Logs were in memory, with syncs of 1 ms. Each column is one run, and the rows overlap a little.

| | Calm | A surge that fills the host |
|---|---|---|
| The engine, with users' code | 1.37 | 1.90 |
| Intake of readings | 1.11 | 1.04 |
| Serving what is committed | 0.96 | 0.93 |
| The heirs' replay | 0.65 | 1.03 |
| Sending to peers | 0.91 | 0.74 |
| Going to sleep and waking | 0.84 | 0.47 |
| Waking the logs' threads | 0.35 | 0.14 |
| The incident logs | 0.14 | 0.57 |
| All of the workers | 9.4 | 9.4 |
| The logs' syncing threads, beside those | 1.7 | 1.5 |

Nothing is large. A leader with 170 vehicles took five turns for each of its 216 entries a second: its cycle, its own sync, two answers, and a parcel. A wake-up costs less on a full host, where no processor has to be roused.

## What each change gained

A throwaway switch changed the rule every half second within one run, unless the row says otherwise.

| Change | By itself |
|---|---|
| **A leader's own sync wakes it only if that can commit.** The followers' answers come later, and wake it anyway. | 0.6 µs of a leader's 19.9, and a tenth of its wake-ups, with 510 vehicles on three nodes. One run. |
| **An heir that is still gathering takes no extra turn** after each answer | Those were about 440 of a follower's 1,200 turns a second. No gain in time could be seen. |
| **A late shard's notes go into the incident log without being decoded** | The excerpts had 0.48 cores in the surge's profile. Not timed by itself, and the scan remains. |
| **The mark's block is not filled byte by byte** | That had 0.06 cores in the profile. Not timed by itself. |

## What failed

| Trial | Result |
|---|---|
| A leader hears nothing between a commit and its next cycle | 0.1 µs. Not worth a rule. |
| Reading a batch's numbers with no branch | 15 ns for a step or a message against 9, on real entries. The scans are slow because their entry is cold. |
| Cycles of 10 ms while a worker waits over 40 µs a turn for a processor (2205407f1, taken back) | See below. |

Forced on and off within one run at full size, the longer cycles saved 2.6 µs of the workers and 0.8 of the logs, which is a core. But in the half seconds when the host was full they saved 1 µs at most.
More steps then come near their latest start, and each hurries an entry. A shard's entries rose from about 185 a second to 300. In a smaller port the yard alone hurried 65 a second, since its twelve hops cannot afford 10 ms each, and a decision's median age rose from 12.0 to 14.3 ms.
A calm worker waited 10 to 15 µs a turn, one in a surge that fitted about 25, and one on a full host over 50. So the rule would have to begin at about 20, and spend slack in surges that fit. That was not run.

**Lateness still makes entries.** With the usual cycles, a full host took a shard from 220 a second to 380, which is near the [ration's](grid.md) limit. Leaving a slot between entries would stop that, but would hold a step that has timed out for up to 5 ms more. It was not run either.

## Takeovers with no fault

**They remain.** Of two runs at full size, one had a single takeover before its stop and was 99.996% on time. The other had seven, all within 0.6 s, as the surge filled the host, and was 95.9% on time. The host withheld 9 s from the two together.
An heir counts as crowded only after its own thread has waited, and a follower's thread waits little until the host is full. Time that the hypervisor withholds does not count at all.

Letting a follower that becomes crowded during a silence bear it for longer was rejected on paper. Its own replay can crowd it, and a leader that lost power would then be replaced 0.4 s later.

## A slow link, and a small federation

With every node sending 10 ms late, the yard cannot be on time. A commit and a crossing take 30 ms, and it has eleven of those in 100 ms. Its stages time out, so nearly all brakes count as uninformed. No rule for sealing can change that.

The [small port's tail](cold-memory.md#what-it-costs-a-small-federation) has the cause that we had guessed. Steps inside a shard used to limit how long the work between shared ticks gathers, and no longer do. 7005ef814 lets them do that again, without hurrying an entry.

| One run each, at the same time on a busy host | Without it | With it |
|---|---|---|
| Scale 0.01: median and p99.9, ms | 5.1, 9.1 | 3.5, 5.9 |
| Scale 1 on four nodes: cores; entries | 3.68; 8,563 | 3.71; 8,831 |

It was taken back only because it has not been through the simulator.
