# The baseline

The tag `baseline` is commit 8bbcd0d, the first with everything that the port needs end to end and a README. Copies, failover and TLS were written alongside, so it has them too, and
`./dev port` there keeps three copies unless told otherwise. Its data folders do not open in later commits.

On a 32-core virtual machine that ran nothing else, three runs a row:

| `./dev port --nodes 4 --verify ...` | On time | Informed | p50, ms | p99.9, ms | Cores | MiB |
|---|---|---|---|---|---|---|
| `--copies 1 --for 60s` | 100, 100, 100 | 100, 100, 99.991 | 4.45, 4.35, 4.3 | 8.7, 7.9, 18.35 | 2.13, 2.11, 2.13 | 332, 331, 348 |
| `--for 60s` | 99.952, 99.524, **98.810** | 99.805, 99.434, **98.002** | 7.05, 7.45, 9.3 | 36.85, 52, 53.7 | 4.02, 4.07, 4.32 | 485, 487, 499 |
| `--copies 1 --for 10s --fault at=4s,node=1,kill=2s` | 90.5, 89.9, 90.2 | 77.2, 76.7, 77.1 | 4.85, 4.4, 4.55 | 2,400, 2,400, 2,300 | 2.16, 2.07, 2.09 | 423, 410, 441 |

Every run had no violation and an exact ledger; the long ones checked 122.7 million messages each. With one copy, the killed node's machines get no decision for 3.1 s, of which it is down for 2.

The aim was 99% on time and 99% informed. One copy meets it with room. Three copies on one disk meet it in two runs of three (one-disk.md).

In docs/performance.md, the one-copy row and the failures on 8 nodes were measured at this commit. The one-node row was measured just before clock estimates were added, and the three-copy row at 3e593a0.
