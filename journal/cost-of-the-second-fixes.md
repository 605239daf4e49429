# What the fixes of 0.4.0 cost together

The reference port ran for 20 s on four nodes, three times in turn with b96503ba and 52d3378b, on 32 cores of a contended host. Each bug's file has its own costs in availability and format.

| Setting | Commit | On time, % | p99.9, ms | Cores |
|---|---|---|---|---|
| Logs in memory, syncs of 1 ms | b96503ba | 100, 100, 100 | 15.2, 15.1, 15.1 | 5.16, 5.13, 5.13 |
| | 52d3378b | 100, 100, 100 | 11.4, 11.4, 16.2 | 5.19, 5.09, 5.15 |
| One shared disk | b96503ba | 21.7, 86.4, 56.0 | 7,400, 246, 2,100 | 6.27, 5.96, 5.71 |
| | 52d3378b | 78.3, 82.8, 64.7 | 727, 108, 100 | 6.13, 6.61, 7.24 |

In memory no cost shows. On that disk both missed many deadlines, and the runs differ too much to compare, though the new commit took more cores in two of three.

The same ran for 6b6a361e, on a quiet host. Every run was wholly on time and informed, and no cost shows.

| Setting | Commit | p99.9, ms | Cores |
|---|---|---|---|
| Logs in memory, syncs of 1 ms | b96503ba | 10.6, 10.8, 10.7 | 4.23, 4.47, 4.35 |
| | 6b6a361e | 10.6, 10.7, 10.9 | 4.32, 4.41, 4.44 |
| One shared disk | b96503ba | 15.7, 19.1, 17.8 | 4.74, 4.78, 4.81 |
| | 6b6a361e | 18.2, 18.4, 16.1 | 4.73, 4.73, 4.92 |

That port has no seats. Each sign-on now logs its first states: with 4 MB each, 20 sign-ons left 626 MB on disk, against 142 MB.

## With the second sync

1da2a837 also syncs a mark before each commit of a shard with no deadlines. It ran in turn with b96503ba, three times, in the same two settings.

| Setting | Commit | On time | Cores | p99.9 in ms |
|---|---|---|---|---|
| Disk, four nodes | b96503ba | 100% each | 4.47, 4.76, 4.54 | 14.2, 15.7, 16.3 |
| | 1da2a837 | 98.59%, 100%, 100% | 5.15, 4.78, 4.84 | 58.8, 17.5, 16.7 |
| Memory, syncs of 1 ms | b96503ba | 100% each | 4.12, 4.13, 4.30 | 10.4, 10.7, 10.6 |
| | 1da2a837 | 100% each | 4.74, 4.32, 4.43 | 11.1, 10.5, 10.8 |

The medians take about 7% more of the processors. In the run that missed deadlines, the host also withheld 1.4 s of processor time, against at most 0.4 s in the others. Whether that or the second sync caused the misses was not traced.

## With the fixes of clients, seats and data files

6a1fc01e ran in turn with b96503ba, three times, in the same two settings, on a quiet host. Every run was wholly on time for the brakes.

| Setting | Commit | Cores | p99.9 in ms |
|---|---|---|---|
| Disk, four nodes | b96503ba | 4.66, 4.56, 4.72 | 16.0, 16.8, 17.1 |
| | 6a1fc01e | 4.74, 4.81, 4.65 | 24.1, 22.2, 14.3 |
| Memory, syncs of 1 ms | b96503ba | 4.07, 4.01, 4.23 | 10.3, 10.2, 10.5 |
| | 6a1fc01e | 4.32, 4.38, 4.58 | 10.6, 10.7, 10.8 |

The medians take 2% more of the processors on the disk, and 8% more in memory, much as 1da2a837 did. In its first run on the disk, 6a1fc01e's yard was 99.989% on time. In b96503ba's first, the brakes were 99.978% informed.

`./dev port --nodes 4 --for 30s --verify` also ran three times in turn. All six runs had no violation and an exact ledger. The brakes were 100%, 99.36% and 100% on time with b96503ba, and 100%, 92.51% and 100% with c25bbc22.
The two late runs came one after the other, and the host withheld more processor time from them than from the rest. Whether the code made the second worse was not traced.
