# The load that three copies carry

## The problem

The aim is twice Cyclone DDS's load on the same ten cores, with three encrypted copies, logs in memory and syncs of 1 ms. One earlier run had given 0.37 of it, but that was on one shared disk.

A message of 64 bytes puts about 170 bytes in a log, so 510 on disks, and 390 cross the network. A profile of 1.5 million messages a second, on a busy machine, showed that over half of the CPU goes by the byte:

| Work | Cores |
|---|---|
| The engine, links, sinks and clocks | 1.6 |
| New pages for the logs in memory | 0.56 |
| `up`, which reads the logs for its report | 0.48 |
| The cipher | 0.45 |
| Sending and receiving, in the kernel | 0.38 |
| Checksums, writes and syncs | 0.39 |
| The workers' copying, allocation and wake-ups | 0.5 |

## The cipher

| `openssl speed -aead`, OpenSSL 3.0, GB/s | 200 B | 1,400 B | 60,000 B |
|---|---|---|---|
| AES-128-GCM | 0.29 | 1.2 | 3.1 |
| **AES-128-OCB** | 0.38 | 1.8 | 8.1 |

OCB took the cipher from 0.45 to 0.22 cores. GCM is as quick with the widest vector instructions, but Debian 12's OpenSSL does not use those, and a second library for one kind of processor was not worth it.
OCB is not in the FIPS provider. It was not measured on ARM, where it may be the slower one.

## The reader in `up`

It shares the ten cores. It gave each entry over 256 KiB a mapping of its own, to [keep its heap from growing](verification.md), and so spent a third of its time on page faults.
Aligned buffers are now cut from ordinary blocks instead. Its memory stayed at 52 MiB through 30 s of the port at scale 0.3, on a disk and with `--verify`.

| In the same profile | Cores before | After |
|---|---|---|
| Page faults and unmapping | 0.19 | Under 0.02 |
| Adding to each federate's trail, which is now fetched ahead | 0.09 | 0.05 |

## Reserving segments

The 24 logs grow at like rates, so they reserve their next 32 MiB at about the same time, each for tens of milliseconds. Those threads now have a niceness of 10. That was not measured by itself.

## Where it stands

`./dev bench peers three-copies dds --only a --size N --data /dev/shm --sync-ms 1`, on idle 32-core machines. These are the shares on time, in %, of three runs. The first row is from another machine of the same kind.

| Million messages a second | 3.0 | 3.4 | 3.8 | 4.2 |
|---|---|---|---|---|
| Before | 0.4, 34, 53 | | | 0, 0, 0 |
| With OCB and [overlapping syncs](commit-thread.md#overlapping-syncs) | 100, 99.98, 100 | 55, 99.995, 0 | 0, 0, 0 | |
| And the reader and the niceness | 100, 100, 100 | 100, 94, 100 | 96, 0, 89 | 0, 0, 0 |

Cyclone DDS passed 2.1 million three times, which was the most that it was given. **So three copies carry at most 1.4 times its load, and the aim is missed.** A message costs the nodes 2.0 to 2.1 µs, and DDS 3.1 to 3.4.
Four threads for each node, in place of two, did not carry 4.2 million either.

What is left is spread thinly. A run of 4 s ends before a log reuses any file, so it pays an eighth of its CPU for new pages. A sink's input is logged twice, as an arrival and as an effect, which is a seventh of the bytes.
Compressing entries might halve them here, but only because these relays pass on their input unchanged, so it was not tried.
