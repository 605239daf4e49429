# Keeping incidents for a week

## The problem

Timeout and tardy records went with the log, after 60 s by default. A storm at three could not be listed at nine. They must also outlive restarts, failover and a lost disk,
without slowing a commit or taking its room.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A longer replay window | The port logs 100 MB/s. |
| Thin old entries down to those records | Every entry keeps about 70 bytes of headers. At 1,000 a second that is 6 GB a day for each copy, in calm. |
| The leader logs them again in each round | Replicated for free, but a week's records would cross the commit path every minute. |
| Each copy scans all that it trims | Followers do not decode entries today. They would read the whole stream to find, usually, nothing. |
| **A second small log on each copy, guided by the batch header** | In calm a copy reads one header for each poll, and writes nothing. |

The header names the last entry that has such a record. That also lets a restarted copy gallop over the calm part of its log, and tells a reader exactly whether a record is missing.
The second log is the ordinary one, so checksums, torn tails and trimming came with it. It costs three idle threads for each copy.

Merging the folders when reading survives one lost disk, but not three replaced in turn. So a copy also borrows what it lacks.

## What went wrong

- **Overruns were kept at first.** An overloaded port had 10.5 million of them beside 1.4 million timeouts and tardy messages. The largest incident log took 89 MiB in 22 s, a third of its quota.
  Without them, another overloaded run with 690,000 records took 16 MiB at most, and 74 MiB on all 24 copies. Keeping them was 0.8% of its processor samples. Both runs had their data in memory.
- **The files passed a quota of 1 MiB by a tenth**, since pages of 128 KiB left segments half empty. A page is now cut at a 256th of the quota.
- **A copy that was far behind dropped its log before it had taken the records from it.** With one old disk elsewhere, and a third copy that had skipped them, they were gone (one seed in about 20,000).
  It now skips ahead only once it has kept them, as far as its log's last round.

## What is left

In 15,000 simulator seeds, 155 copies ended without some record. Each was in a shard where full and lost disks together had hit two copies, or its only one. None had a wrong record.
A copy counts as current before it has borrowed, so `status` does not say when the next disk is safe to replace.
