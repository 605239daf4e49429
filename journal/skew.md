# Skew

## The problem

A hop's margin is 4 ms, and clocks may differ by 5. On the simulated cluster (a source and 11 stages over 4 nodes, a 100 ms budget, 1 ms of delay, clocks at +2.5, -2.5, +2 and -2 ms
drifting by 100 parts in a million, the source 80 ms late for 31 ticks) one timeout caused another further down at every tick. With shifts none did.

The port at first showed no cure. At scale 0.05 with 1 ms of delay, one late chain had 38 knock-on timeouts without the estimate, 44 to 183 with it, and 53 to 169 with no skew at all.
The shifts' jitter was suspected, wrongly: the records showed each shift set once, and right to 0.15 ms. The cause was the hop, which took 3.9 ms of its 4. Exact shifts put *every* hop on that edge, where
raw skew gave every other hop 4 ms to spare. The planner now adds [margins](budgets.md#margins), and each cure is needed.

The port at scale 0.05 on 4 nodes with 3 copies, logs in memory, the same four clocks drifting by 50 to 100 parts in a million, 1 ms of delay, and the five first stages 80 ms late. The second stages time out
205 times in each run. Timeouts further down, with each cure switched off by a throw-away patch:

| | No estimate | Shifted |
|---|---|---|
| No margins | 157 | 58 |
| Margins | 126 | **0** |

At scale 0.25, with one clock stepping back by 3 ms as well, 26 to 293 were left of 1,025, in bursts at a few ticks. With the machine's load average at 100 and hops over 5.5 ms there were 1,900 to 5,300: no margin that fits the budget cures that.

With beacons switched off, the test of clocks at +5 and -5 ms fails, and so do 16 of the 18 tests of verdicts. Beacons raise the small port's progress bytes from 2.7% of its data to 3.0%.

## Choices

Only the chosen ways were built. The others were turned down on paper.

- **Two floors, not averaged round trips.** Each frame bounds the offset from one side, and the peer reports the other. That holds under one-sided delay. A floor sinks by the drift
  allowance, so there is no window of samples to keep.
- **On the steady clocks.** On wall clocks a step back looks like delay until a round trip has passed, and those are the very messages that need a verdict.
- **One cluster time, not pairwise shifts.** A shift against the sender must be summed along the chain, and a federate has many senders. Shifts against one time compose.
- **The shift stays outside the federate's maxwait.** Its code can read the maxwait, so replay would otherwise depend on clocks.
- **The verdict is made once, by the receiver, and logged.** Working it out later from two logs would need the sender's, and could differ by who asks.
- **A far-off host stands aside and does not exit.** All the nodes on a machine that wakes from sleep see the same jump, and must come back by themselves.

## What went wrong

- The cluster time jumped to the median whenever that was 1 ms away. A peer that was heard only at the start went stale after 3 s, the median moved, and the timeline jumped by 3.1 ms.
  It now slews. Records of one tag from different hosts agree within 63 µs in the simulated chain.
- The keeper was the lowest worker, which can be a bulk thread that hears no other node. It followed its own host's step, and the innocent peer got the blame. Such a worker now comes last.
- A new leader's first shift counted as lowering the maxwait, which hid its overruns. The sequential model found that in three seeds.
- In the port, 13 of 122 tardy messages got `clock` though the shifts had absorbed the skew: a sender that is behind waits less, and looked prompt. Skew within the leeway is no longer blamed.
- A paused receiver rarely has anything tardy, since it reads its sockets first. The test of that verdict needs dropped frames and a slow link as well.

## The port at full scale

With delay, skew and every first yard stage 80 ms late for 4 s, one run on the disk had 38,867 timeouts, where the second stages account for 4,000. In the runs that were listed, all the others were later yard stages
that had waited for the stage before. The shifts were right, and so was the count. Each hop is a race against 5.5 ms, and a stage that loses it passes on no slack, so the next is likely to lose too.

| Logs | A hop at the median, ms | Knock-on timeouts before | With [short slices](sealing.md#after-a-close-call) |
|---|---|---|---|
| In memory, six pairs of runs | 4.5, then 4.1 | 85, 180, 45, 186, 1,471, 1,268 | 54, 0, 0, 49, 35, 42 |
| The same while other work slowed the machine by half, five pairs | | 26,964; the others fell behind for good | 6,813-7,724; two fell behind for good |
| On the one disk, two and four runs | 5.7-5.9 with short slices | 19,177, 22,904 | 14,007-29,330 |
| Scale 0.25 in memory, three pairs | | 0 | 0 |
| Scale 0.25 on the disk, one run | 4.0 | | 0 |

**On the one disk it is not cured.** A timeout is a decision, so it leaves only once it is on two disks, and it ends the lease for the hops after it too. Twelve logs then sync every batch, and a sync takes
about 1.8 ms at the median. So the median hop is longer than the 5.5 ms that the budget leaves. Keeping the lease would spare the later hops, but a new leader could then be bound to a sender that is already missing.

**`avoid` at 94% informed is no knock-on.** No fusion, zone or guard timed out. A chain's plan reaches its zones 200 ms later, and `informed` follows a timeout along delayed connections. One tick in ten has a plan, so 4 s of
late chains mark 120,000 decisions. That stays, since those decisions do rest on a plan that was made blind.
