# The log

## The problem

A shard writes up to 120 MB/s in 500 to 2,000 commits a second, and a dozen logs may share a disk. A brake decision crosses up to four
commits, so the tail of a sync matters, and the whole runtime should fit one core. With a 60 s replay window, the first 7 GB are written before
any file can be recycled.

All figures are from a 32-core virtual machine with ext4 (no journal, mounted with `discard`) on a virtual disk without FUA. **The machine and its
disk were busy with other work throughout** (load average 15 to 60). CPU and medians mostly repeated within a third; p99.9 varied fivefold
between equal runs, so only large differences in it count. The tails should be measured again on a quiet disk.

## How to write

A probe wrote and synced at a steady rate into 32 MiB files, for 4 s a row. Cores include the pacing timer. Times are p50 / p99.9 in ms.

| Write | Space | One log, 1,000 × 120 KiB | Cores | 12 logs, each 500 × 60 KiB | Cores |
|---|---|---|---|---|---|
| Buffered, fdatasync | appended | 0.50 / 7.3 | 0.26 | 0.87 / 10.0 | 1.73 |
| | fallocated | 0.43 / 7.8 | 0.21 | | |
| | zeroed meanwhile | 0.27 / 5.3 | 0.18 | | |
| | recycled | 0.24 / 5.1 | 0.15 | 0.39 / 2.8 | 1.21 |
| Direct, fdatasync | appended | 0.30 / 2.0 | 0.14 | 0.57 / 3.2 | 1.06 |
| | fallocated | 0.30 / 1.5 | 0.15 | 0.42 / 7.0 | 0.85 |
| | zeroed meanwhile | 0.27 / 12.0 | 0.14 | 0.47 / **64** | 0.66 |
| | recycled | 0.24 / 6.0 | 0.13 | 0.34 / 10.8 | 0.61 |
| Direct, O_DSYNC | fallocated | 0.30 / 3.9 | 0.14 | 0.50 / 10.5 | 0.84 |
| | recycled | 0.23 / 2.7 | 0.12 | 0.27 / 1.2 | 0.62 |

- **Direct I/O** takes half the CPU with a dozen logs, and keeps 7 GB out of the page cache. The price is that a reader in another process
  goes to the disk for everything.
- **fdatasync** stays. O_DSYNC's better tail did not repeat (6.6 and 6.5 ms against 4.3 and 9.9), and its CPU is the same. A separate sync
  also keeps a full disk, which is retried, apart from a failed sync, which must not be.
- **Recycled** files are cheapest, so they are used whenever there are any.
- **New files are fallocated, and zeroed only while commits average under 16 KiB.** Zeroing saves work at each commit and costs by the byte. For
  12 KiB commits it cut the probe's CPU from 0.128 to 0.097 cores and its median from 0.24 to 0.16 ms; in the real log, with 4 KB entries, 0.18-0.21 to
  0.17-0.18 cores and 0.34 to 0.28 ms. For 12 busy logs it doubled the disk's traffic, and p99.9 was 64 ms, or 30 ms with a sync after each MiB. With a
  sync after each 256 KiB it was 8.5 ms, but the CPU saving was gone. The threshold itself is a guess between those two cases.
- On ext4 with a journal (a loop device, which exaggerates every flush) the medians were 2.7 ms appended, 1.3 fallocated, 0.8 zeroed and 0.6 recycled.
  There a busy log will be slower until it starts to recycle, and zeroing for large commits may be worth another look.

## The real log

From `build/bin/log_bench`. Times run from `append` to `synced`, so they include queueing behind a slow sync. Cores include the thread that appends.

| Load | Flags | Cores | p50 / p99 / p99.9, ms |
|---|---|---|---|
| 120 MB/s in 1,000 commits, nothing recycled, 7.2 GB | `--seconds 60` | 0.17 and 0.21 | 0.44 / 34 / 79 and 0.40 / 3.1 / 10 |
| The same, trimmed | `--keep 3000` | 0.20 | 0.38 / 2.8 / 7.2 |
| In 500 commits | `--keep 1500 --rate 500 --bytes 240000` | 0.13 | 0.47 / 1.8 / 4.1 |
| In 2,000 commits | `--keep 6000 --rate 2000 --bytes 60000` | 0.30 | 0.29 / 2.9 / 6.1 |
| Thinned as it goes | `--keep 3000 --thin` | 0.19 | 0.30 / 2.2 / 4.2 |
| With a reader going flat out | `--keep 3000 --read-behind` | 0.51 | 0.70 / 3.7 / 8.0 |
| 1,000 commits of 100 B | `--bytes 100 --seconds 5` | 0.17 | 0.29 / 7.6 / 20 |
| 12 logs, 360 MB/s in all | `--logs 12 --rate 500 --bytes 60000 --keep 1000 --warm-up 8` | 0.96 | 4.0 / 14 / 21 |

The 7.2 GB log opened in 0.03 s, and a tool read it at 1.8 GB/s; the host below the virtual disk may have had it cached.

The guess was that bytes would cost the CPU. They hardly do: **a commit costs 0.1 to 0.2 ms of CPU whatever its size**, presumably in wake-ups and
the two requests to the virtual disk. To save CPU, commit less often, or run fewer logs.

Twelve trimmed logs at first had a p99 of 24 to 142 ms, against 8 ms untrimmed. Counting inodes showed that files were still being deleted in the steady
state: only one or two retired files were kept, and a trim can retire more. Deleting makes this file system discard blocks, which probably stalls
the disk. Keeping as many as the log has segments, up to 16, ended the deletes, and the next run's p99 was 14 ms.

## Making it safe

| Question | Options | Choice |
|---|---|---|
| Truncation | Overwrite in place; append a cancelling record; change a small state file | The state file. Overwriting lets a torn write revive old records, and appending needs space just when a full disk needs a restart. |
| Stale records in a recycled file | Zero it; seed the checksums | The seed, from a number that is never used twice. A log never appends after a torn tail either, but begins a new segment. |
| Torn tail or damage | Cut at the first bad record; sync a commit marker; look for later evidence | Evidence. Cutting loses synced entries silently, and a synced marker doubles the cost of a commit. Each record says where its write began, and an unsynced mark covers the last write. |
| Opening quickly | Scan everything; an index file; a footer; the summary in the next header | The next header. It costs no write or sync of its own, and also works for a segment that was cut or torn. |
| Small commits | Pad each to a block; rewrite the last block | Rewrite. Padding would make a shard that logs only its progress write 4 MB/s. |
| Who starts the next write | The owner, in `poll`; the sync thread | The sync thread, since the owner may be busy for a millisecond. |

## Testing

The shipped code runs on a simulated disk against a plain model, with random appends, cuts, trims, thinning, full disks, kills and power losses, some during
recovery. 16,000 seeds of eight crashes each passed, as did 240 seeds with a power loss after every single disk operation.
`TAGWARDEN_SEED_FACTOR=40` runs that many. Another test spoils every byte of a small log in turn.

The model passed at its first run, which proves little, so 16 bugs were planted one at a time: eight skipped syncs, an unseeded checksum, a
truncation that kept its segment open, stale fetches, and others. Fourteen were caught. The other two (no directory sync at opening, and a trim that
outlived a truncation) now have tests of their own. Reading the code found one more that the model could not see: a following reader missed a second
truncation if no segment had begun since the first.

A real file system (a 64 MiB tmpfs) was also filled by hand: the ballot was saved, and writing resumed once a file was deleted, and again after a trim.

## Left undone

- Thin segments are not merged. A busy shard that is thinned for an hour has 13,000 small files, and opening reads a header from each.
- Nothing scrubs old segments, so damage there is found only when they are read.
- Each log has three threads of its own, two of them nearly always idle.
