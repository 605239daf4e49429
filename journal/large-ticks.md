# What limits the load beside Cyclone DDS?

The aim is twice the load of Cyclone DDS on the same ten cores, with three copies, logs in memory and syncs of 1 ms. **It is not met: the two carry about the same.**

## DDS had been given too few processes

The benchmark ran DDS with two processes for each stage, and it had last been tried only up to 2.1 million messages a second. With three it is better. So the search now tries a second width for each system, and prints the load that failed beside the one that passed.

These are three runs of 4 s each at 44a0c80a, on a quiet machine, as `./dev bench peers SYSTEM --only a --size N --width N --data /dev/shm --sync-ms 1`. A run passes at 99.9%. The machine got faster from the first round to the last.

| System | Width | Million messages/s | On time, % | Cores |
|---|---|---|---|---|
| DDS | 2 | 2.4 | 96.7, 99.91, 100 | 7.4-8.2 |
| DDS | 2 | 2.7 | 9.0, 75.8, 100 | 7.4-8.8 |
| DDS | 3 | 2.4 and 2.7 | 100 in all six | 7.0-8.5 |
| Tagwarden | 2 | 3.0 | 98.7, 100, 100 | 5.3-6.8 |
| Tagwarden | 2 | 3.6 | 0, 88.4, 47.7 | 7.0-8.1 |
| Tagwarden | 3 | 3.6 | 5.4, 39.0, 100 | 7.4-9.0 |
| With instalments | 2 | 3.6 | 0, 0, 81.0 | 7.9-8.6 |
| With instalments | 2 | 4.2 and 4.8 | 0 in all six | 8.4-8.7 |

DDS was not tried above 2.7 million, and the whole search has not been run. At 3.0 µs a message, ten cores bound it at about 3.3 million.

## Sealing a large tick in instalments, removed

A shard runs a whole tick, then commits it, and only then does the next stage begin. So the median lag is 19-28 ms at a load that leaves cores idle, and we guessed that this chain was the limit.
3f28500d sealed a running cycle's batch at every 128 KiB, so that the stages overlap. On a busy machine, with 5,000 pipelines on one thread, the best medians were 17 ms at 256 KiB and 12.5 ms at 128 or 64 KiB. Without instalments 4,000 pipelines already took 19 ms.

The guess was wrong. By 3.6 million the processors are the limit too. Instalments made 17-21% more packets there, took more CPU and passed no run. The port's cores did not change (4.1-4.8 against 4.0-4.8). 7eb1e760 took them out. They may still pay where cores are plentiful and one tick is large, which we did not measure on a quiet machine.

## Where the time goes

Shares of all samples in one run of 10 s at 2.4 million, on a busy machine:

| Part | Share |
|---|---|
| The workers' own code, where no function has 2% | 26% |
| Getting pages for the logs' files | 20% |
| The workers in the kernel | 11% |
| The report of `up`, which reads the logs on the same cores, and the nodes' main threads | 11% |
| The workers' copying and allocating, encryption, and clock readings | 5%, 5%, 3% |
| The rest, mostly writing the logs and deleting them afterwards | 19% |

Twice 2.7 million allows 1.85 µs a message for everything, with no core ever idle. The nodes alone take 1.8-2.3 µs.
Roughly half of the time goes with the bytes. A pipeline's three messages put seven payloads in the logs, and each log has three copies: one as each is sent, one as each arrives, and one for the sink. The sink's record could point to the arrival instead, which we estimate at 7% of the time. That changes the format, and was not built. Nothing that we found in the profile would double the load.
