# Five copies

**The problem.** With three copies, two failures at once stop a shard, and a power cut that one node does not survive takes an operator. The full cure is [members in the log](members-in-the-log.md). But most of its gain needs no change of members: five fixed copies, two to a rack, outlast any two nodes or any one rack.

They were first built fixed, and now [move](moving-five.md), which also changed the rules below for empty disks and for what an acknowledgement carries.

## What it does

| Part | Change |
|---|---|
| Majorities | A campaign's supporters and an heir's seconders are sets. Commits, the leader's cut-off, pacing and free room go by the majority's value. |
| A start | It needs any three others that are sound and answer. If it or one of them is empty or does not count, it needs all four. A choice is kept while those peers answer, since another means another target. |
| A missed claim | Acknowledgements and votes carry the roster, among five copies only. |
| Witnesses | For a peer that is away, a copy keeps the starts that two disks know. A vouch needs two witnesses. |
| Storage | The ballot's and the export's arrays have five elements from format 6 on. A shard of five keeps 60 starts of each copy, where three keep 128, so the state file's slot stays 4 KiB. |
| Planning | The three usual homes, and two more with at most two in a rack. Four copies are refused. |

## What failed

We first extended the two rules against twin backups to any pair of disks. The random test then refused a sound log, in seed 186: among five it is usual to have missed a peer's start, so that shows nothing. They now apply to three disks only. **Two backups of one trial are therefore not told from sound disks among five.**

The same runs found that a copy which had been vouched for at its very first start took its own disk for an old one. That could happen among three too, and is mended.

## Evidence

| Run | Result |
|---|---|
| 18,000 seeds of the consensus's random test with five copies: old, empty and tried disks, one old beside one empty, heirs, boot marks | None failed. |
| 1,501 seeds of the simulator with five copies, and 1,002 with three, of which 402 move copies | None failed. |
| Five tests on real processes: two die and a third crashes; one is away and another dies; a power cut with one or two dead; three copies become five by `change` | They pass, with exact ledgers. |
| Five faults planted in the C++ of the quorums | Each fails a scripted test. |
| The reference port at a quarter of its size on five nodes, one run each, on a host with a load of 200 | 3.43 cores with three copies and 4.76 with five, which is 1.39 times. Both were 100% on time, with a p99.9 of 12 and 22 ms. |
| The same with five copies, and two nodes killed at once for 3 s of 7 | 97.7% on time, and `--verify` passed. The outage was not timed on a quiet host. |

## The field port while nodes fail

Five nodes in three racks, with logs in memory and syncs of 1 ms. Nodes and vehicles shared eight cores of a host whose others were all busy. A quarter of the port did not fit there even with three copies (77% on time), so these are at a tenth, with 300 vehicles. The figure is the longest that any brake went without a timely decision, in each of three runs.

| Fault | Longest gap |
|---|---|
| A rack of two is lost | 10, 20 and 0 ms |
| Two nodes of different racks die at once | 70, 0 and 10 ms |
| One dies, and 100 ms later another is killed for 1 s | 190, 80 and 80 ms |
| All are killed, and four start 1 s later | 2.2, 0.94 and 0.86 s after that start |
| None: the cores of five copies against three | 1.03, 1.12 and 1.12 times |

Five of those runs had `--verify`, and none had a violation. The first run of each row is from before vehicles dialled the likeliest leader first, and in that batch three copies missed 0.3% in calm.
One run each at 0.05 and 0.15 gave 1.51 and 1.21 times the cores. At 0.15 the surge filled the eight cores, and gaps reached 2.4 s, or 4.3 s after the start of all four. Apart from the surge, two deaths there cost about 130 ms. Our guess is that a leader died with its heir, so a cold copy had to replay. A second warm follower would cure that, for the price of one more replay, and was not tried.
