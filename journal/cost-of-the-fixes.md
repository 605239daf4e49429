# What the fixes cost

Each cell has three runs of the port for 20 s, in turn with the other build on an idle machine with 32 cores. `git show 5b338eb4:docs/performance.md` has the latest.

## Ending leases alone

0b575e4 against af43714. The runs took 1.31 times the CPU.

| Logs | Build | On time, % | Informed, % | p99.9, ms | Cores |
|---|---|---|---|---|---|
| 4 nodes, syncs of 1 ms | Leases | 99.95-100 | 99.3-100 | 6.5-38 | 2.7-3.2 |
| | None | 100 | 100 | 12.2-12.4 | 3.7 |
| 4 nodes, syncs of 3 ms | Leases | 100 | 100 | 6.8-7.5 | 2.8-3.1 |
| | None | 100 | 99.99 | 22-26 | 3.3-3.5 |
| 4 nodes on one disk | Leases | 98.4-100 | 98.0-100 | 7-67 | 3.0-3.3 |
| | None | 93.1-99.99 | 91.0-99.5 | 35-209 | 3.9-4.2 |
| 8 nodes on one disk | Leases | 100 | 100 | 6-10 | 4.9-5.6 |
| | None | 96.6-99.3 | 89.5-94.8 | 64-322 | 6.4-6.8 |

## All the fixes, against b8dfaeb

| Build | CPU | 4 nodes on one disk, % on time | 8 nodes on one disk | Syncs of 1 or 3 ms |
|---|---|---|---|---|
| 3e69f83 | 1.40 times | 99.2, 100, 93.3 | 99.5, 96.5, 99.3 | 100 |
| 18355a5 | 1.34 times | 99.6, 99.9, 68.2 | 99.6, 96.3, 97.8 | 100 |
| e7993ce | 1.36 times | 99.99, 93.0, 99.99 | 99.9, 98.6, 99.0 | 100 |

b8dfaeb was 100% on time in every one of these runs. So nearly all of the cost is that of ending leases.
The run of 68% is the worst of twelve on one disk since then, and was not traced. It may have been the disk, which has other tenants, or a later fix.

## The later fixes as a whole

64c1cd4 and 2b8701e ran in turn, three times each. `git show 5b338eb4:docs/performance.md` has the table. The hosts' CPU was 485, 519 and 517 s before, and 525, 545 and 528 s after: 2% more by the medians, and outside the earlier range.
With syncs of 1 ms the cores rose from 3.1-3.6 to 3.7-3.9. The likely causes are a reading of the clock between steps and a look-up for each parcel; they were not timed apart.
On one disk the runs differ far more than the builds. The worst, 50%, was of the earlier build. The later one's worst came in a run whose processors waited 38 s for their host, against about 1 s in most.

## From 64c1cd4 to 2b8701e

The CPU time rose by 2%.

| Logs | On time at 64c1cd4, % | At 2b8701e | p99.9 at 2b8701e, ms | Cores |
|---|---|---|---|---|
| 4 nodes, syncs of 1 ms | 100 | 100 | 12 | 3.7-3.9 |
| 4 nodes, syncs of 3 ms | 100 | 100 | 21-24 | 3.5-3.6 |
| 4 nodes on one disk | 50.1, 97.5, 100 | 77.9, 98.1, 99.8 | 43-153 | 4.2-4.5 |
| 8 nodes on one disk | 98.5-99.98 | 91.3, 98.6, 99.8 | 44-100 | 6.8-7.0 |

## From a7a37e7 to ddd2dc4

Three runs of each in turn, on one machine with 32 cores. The share of brake decisions on time, in %:

| Setting | a7a37e7 | ddd2dc4 |
|---|---|---|
| Syncs of 1 ms or 3 ms | 100 | 100 |
| 4 nodes on one disk | 90.6, 98.1, 64.9 | 99.7, 99.0, 20.4 |
| 8 nodes on one disk | 38.9, 99.0, 92.2 | 99.9, 99.4, 87.8 |

The median CPU time rose by 2%, within the earlier range. The shared disk varies far more than the code does: the third pair was bad for both, and the first run lost 64 s of CPU to other guests of its host.

## From e5b51a5 to 3b2961a

Three runs of each in turn. The median CPU time fell by 1%, within the earlier range. On time, in %:

| Setting | e5b51a5 | 3b2961a |
|---|---|---|
| Syncs of 1 ms | 100 | 100 |
| Syncs of 3 ms | 100 | 100, 100, 99.90 |
| 4 nodes on one disk | 99.99, 99.999, 97.1 | 99.999, 99.996, 99.98 |
| 8 nodes on one disk | 98.8, 99.6, 93.2 | 97.7, 98.5, 98.9 |

The run at 99.90% is the first of any build here to miss with syncs of 3 ms. It was not traced. The earlier build's worst run lost 35 s of CPU to other guests of its host.
