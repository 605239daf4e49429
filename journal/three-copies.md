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
