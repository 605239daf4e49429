# Skew

## The problem

A hop's margin is 4 ms, and clocks may differ by 5. On the simulated cluster (a source and 11 stages over 4 nodes, a 100 ms budget, 1 ms of delay, clocks at +2.5, -2.5, +2 and -2 ms
drifting by 100 parts in a million, the source 80 ms late for 31 ticks) one timeout caused another further down at every tick. The port was run at scale 0.05 on 4 nodes with 3 copies,
the same four clocks, and `yard[0]` 80 ms late for 40 ticks. Each port figure is one 8 s run on a heavily loaded machine, with data in memory.

| Timeouts past the first receiver | No estimate | Shifted |
|---|---|---|
| Simulated, 1 or 3 copies | 31 | 0 |
| The port, no delay | 1 | 0, 0 |
| The port, 1 ms of delay | 38 | 82, 44, 183 |
| The port, 1 ms of delay, equal clocks | 53 | 75, 169 |

So the port shows no cure yet. Without delay it hardly failed in the first place, perhaps because that chain runs between clocks that are close.
With 1 ms of delay it cascades with no skew at all, and the counts vary fourfold between runs. A commit and a crossing are then three trips, which leaves almost nothing of the
default `hop` of 4 ms. Shifts cannot cure that; such a network needs a larger `hop`, which was not measured. The runs with estimates were the worse ones. Whether that is load or the shifts' own jitter, about 0.2 ms, is open.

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
