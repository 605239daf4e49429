# Failovers at the disk's limit fill every disk

**Found by** a model testing full disks from outside. It is open, as `failovers-fill-disk-for-good`.

**How it showed.** A federate with a timer and an input wrote 10 MB/s for an absent subscriber, until it was held at the limit of three disks of 160 MiB. Its leader was killed and started three times.
Every disk was then full, and the shard committed nothing even after the reader's return.

**Cause, as read.** A new leader does not know what the reader has left untaken, so it runs overdue ticks until it has measured that again. On full disks no acknowledgement can commit.

**Tried.** Nothing yet. It showed both with and without [holding back only what fills a disk](bug-backlog-stops-brakes.md).
