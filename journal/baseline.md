# The baseline

The baseline is commit 8bbcd0d, the first with everything that the port needs end to end and a README. Copies, failover and TLS were written alongside, so it has them too, and
`./dev port` there keeps three copies unless told otherwise. Its data folders do not open in later commits.

On a 32-core virtual machine that ran nothing else, three runs a row:

| `./dev port --nodes 4 --verify ...` | On time | Informed | p50, ms | p99.9, ms | Cores | MiB |
|---|---|---|---|---|---|---|
| `--copies 1 --for 60s` | 100, 100, 100 | 100, 100, 99.991 | 4.45, 4.35, 4.3 | 8.7, 7.9, 18.35 | 2.13, 2.11, 2.13 | 332, 331, 348 |
| `--for 60s` | 99.952, 99.524, **98.810** | 99.805, 99.434, **98.002** | 7.05, 7.45, 9.3 | 36.85, 52, 53.7 | 4.02, 4.07, 4.32 | 485, 487, 499 |
| `--copies 1 --for 10s --fault at=4s,node=1,kill=2s` | 90.5, 89.9, 90.2 | 77.2, 76.7, 77.1 | 4.85, 4.4, 4.55 | 2,400, 2,400, 2,300 | 2.16, 2.07, 2.09 | 423, 410, 441 |

Every run had no violation and an exact ledger; the long ones checked 122.7 million messages each. With one copy, the killed node's machines get no decision for 3.1 s, of which it is down for 2.

The aim was 99% on time and 99% informed. One copy meets it with room. Three copies on one disk meet it in two runs of three (one-disk.md).

## Against it, later

At 3da79ad, run in turn with the baseline while the host's other tenants were busy. The host withheld up to 20 s of processor time in a round.

| `--nodes 4 --for 30s --verify` | On time | p50, ms | p99.9, ms | Cores |
|---|---|---|---|---|
| Baseline | 54.6, 68.0, 90.4 | 36, 21, 12 | 967, 1,009, 165 | 5.34, 5.04, 4.75 |
| 3da79ad | 94.3, **52.1**, 98.8 | 5.7, 26, 4.8 | 99, **6,600**, 70 | 4.05, 4.01, 3.39 |

| `--nodes 1 --for 10s` | On time | Cores |
|---|---|---|
| Baseline | 60.0, 85.4, 95.3 | 1.19, 1.08, 0.86 |
| 3da79ad | 44.7, 86.9, 95.6 | 1.13, 0.96, 0.85 |

So a busy host beats both, and one node shows no gain there. On a quiet host, 764d34f is healthy with three copies where the baseline is not, on two thirds of the cores.

The baseline, 8bbcd0d, and a later build with leases ran in turn on the same three seeds. The later one is 3f15a71, or 764d34f where marked †.

| `./dev port --verify ...` | Build | On time, % | Informed, % | Lag p50, ms | p99.9, ms | Cores | MiB |
|---|---|---|---|---|---|---|---|
| `--nodes 4 --copies 3 --for 12s` | First | 95.2, 99.94, 97.7 | 93.5, 99.2, 95.2 | 12.2, 8.4, 12.3 | 101, 38, 64 | 4.35, 4.15, 4.39 | 444-496 |
| | Later | 100 in each | 100 in each | 4.2, 3.9, 4.1 | 7.6, 8.9, 7.7 | 2.94, 2.78, 2.81 | 504-506 |
| `--nodes 1 --for 10s` † | First | 100 in each | 100 in each | 8.5, 5.0, 5.1 | 25, 17, 12 | 0.98, 0.66, 0.70 | 112-113 |
| | Later | 100 in each | 100 in each | 5.3, 5.0, 5.2 | 10.4, 9.4, 9.6 | 0.73, 0.65, 0.68 | 118-120 |
