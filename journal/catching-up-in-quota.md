# Retention that fits, and catching up within it

## The default replay window

The default was 60 s whatever that took: 31 GB for the port with three copies. It gave way only when a sixth of the log's size was left free, and `status` then called that trouble. The port's driver had to shorten it.

| Option | Verdict |
|---|---|
| A shorter default for all | Most shards log little, and would lose history for nothing. |
| A limit in bytes alone | One large round of snapshots, or a burst, would cost every plain subscriber its place. |
| A share of the disk alone | On a large disk a log still writes new space for its first minute, and a replaced copy is sent gigabytes. |
| **10 s for certain, and up to 60 s within 512 MiB and a 32nd of the free space** | A shard under 9 MB/s on a roomy disk is as before. |

A window that the file gives is kept as before. The two sizes are a judgement: a dozen busy copies take about 7 GB, or about a quarter of a small disk.

## Catching up

Three shards each had a sensor of 2 MB/s and a guard that read all three. Their quota was 16 MiB, and their disks had 400 MiB. After an outage of 40 s every disk was full within 3 s, and stayed so.

Sizes sampled five times a second showed why. Two shards made up the whole outage within 1.3 s, while the third was still 30 s behind. Their messages piled up at both ends.
Overdue ticks were paced only near the limit of a disk, by then too late, and each log's spare segment had taken up to 32 MiB of what was left.

- A shard that is far behind and at its quota now keeps within 1 s of its slowest reader, and to the pace in bytes. It still goes at one and a half times the clock whatever its readers do, so a stuck one cannot stop the brakes.
- A spare takes at most a 16th of the free space.

The first try got through, but with 343 MiB of a disk used: two shards still ran away. It asked the engine's horizon whether the shard was behind.
After a pause or a takeover the horizon can leap to the present long before those ticks have run. The fence now looks at the sources' own next ticks.

Keeping step also held back shards that stored a few kilobytes on a cramped disk, and the simulator found holds that nothing excused. It now applies from 8 MiB.

| One run each, on a busy machine | Fullest disk | Largest log | Caught up after |
|---|---|---|---|
| Before | 400 MiB | 135 MiB | Never |
| By the horizon | 343 MiB | 145 MiB | 7 s, with logs large for 20 s |
| By the sources' ticks | 171 MiB | 66 MiB | 12 s |

So logs still pass their quota for a moment. A second of these messages is 6 MB for each shard, and space comes back only at a trim.

## A store that was small again

Once the cycle had come in, the test of a slow reader held 24.7 MB against its bound of 20 MiB. A trace of the fence showed why. The quick shard's store fell under 8 MiB at each trim, since the slow one had taken its messages, so it ran another 160 s of ticks ahead of a reader that was already 170 s behind. A shard whose store has been large now keeps step until it is on time. The same test holds 16.2 MB.
