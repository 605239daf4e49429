# A grid for entries

## The problem

A commit costs about 0.8 ms of processor time, however small it is. On 100 small machines, a trial that sealed one entry in each 5 ms took 0.80 of the processor time, and raised the share on time from about 97 to 99%. The yard's median rose from 35 to 66 ms there.
Lateness also made entries. Each timeout is pressing, so a late shard with vehicles sealed 770 to 1,000 a second, against 250 in calm.

The aim was one rule in place of the [seven reasons](cycle.md#modes-and-constants) for a batch's time.

## The options

| Option | Verdict |
|---|---|
| Every awaited entry waits for the next multiple of 5 ms, as in the trial | Rejected on paper. A chain through idle shards would pay 5 ms a hop. |
| One entry in each slot, the first at once, in shards with many ticks. Sooner only for a waiting client or near a latest start | Built in "Seal one entry in each slot of a grid", and taken back. |
| The same, but work whose slack a takeover or a slow commit needs does not wait | Built in "Keep the slack that a takeover or a slow commit needs off the grid". It is the old rule again, and made more entries for a tick's many parcels: 96 against under 90. |
| **The old rule in calm, with the grid as its bound** | Kept. |

The strict grid and the old rule ran once, at the same moment and on the same 16 cores of a host that was compiling. Logs were in memory, with syncs of 1 ms.

| | The old rule | The strict grid |
|---|---|---|
| Calm, 4 nodes: cores; the yard's median | 5.89; 51 ms | 5.83; 54 ms |
| Syncs of 5 ms: cores; the yard on time; brakes informed | 6.95; 100%; 92.9% | 6.85; 95.5%; 91.1% |
| Scale 0.7 on 8 nodes, with four cuts: cores | 7.52 | 7.23 |

**The wrong guess was that the trial's fifth was free.** On one host the old rule is already near the grid, and the gain was 1 to 4%. What is left of it comes from the brakes' second hop, which would wait up to 5 ms for the next tick's entry. That is the slack that an heir's wait is timed to use, and [an earlier rule](cost-of-a-commit.md#fewer-commits) that spent it added 4 ms to the worst lag of a takeover. In the simulator, such work took 5.0 ms in place of under 1.5.
The runs with cuts were too noisy to show that: both builds had about ten false takeovers. The field port's shards were on the grid already, since their ticks have no common phase.

So **there is no single rule**, and calm runs cost what they did. On 100 machines the strict grid may still be the better trade, with an heir's wait that is 5 ms shorter. That was not run.

## What was kept

Each slot has one entry. A shard earns one more for each slot, and can save 32, so a lone timeout or a late chain is sealed as quickly as before. A shard whose last cycle left work gets none. A waiting client is exempt, since it may send nothing until it is answered.

With a timeout every 0.1 ms, a simulated shard sealed 1,000 entries a second, and now seals under 450. Its gain on real nodes was not measured by itself. [Shedding](shedding.md) has the runs with the other changes.
