# Verification and the run report

## The problem

`up --verify` must cover every message of a run of any length. The port makes 2 million a second, and 25 s of it left 14 GB
on disk over three copies, so keeping the whole log and checking it afterwards stops working after a few minutes. The
report has the same need without `--verify`: "informed" and the counts of timeouts come from logs that are trimmed after 60 s.

## Decisions

**Follow the logs during the run.** One reader serves both the verifier and the report. Raising the retention was rejected
for the disk it needs; counting inside the nodes, because the runtime would then vouch for itself. A follower can lose
the race with trimming: with a 1 s replay window, on a machine with a load average of 60, it did on every shard. It then
starts again at the next snapshots, and the run fails as not covered. That run raised no false violation.

**Work out the commit from outside.** No log says what is committed. "On a majority of copies" is not enough, since a
newer term can still replace an older entry that a majority holds. Logs that end in the newest term are prefixes of one
another, so the follower reads as far as a majority of those reach. At rest it takes the best log whole, because a wipe can
leave a committed entry on one disk. The price is that the uncommitted tail of a crashed run is checked as if it were committed.

**Match links by sums.** Keeping each sent message until its arrival is read costs memory in proportion to how far one
shard's reader runs ahead of another's, or to a stalled receiver's backlog. A count and a sum of fingerprints cost 24 bytes
for each entry. Order is checked separately, per channel, so the sum need not see it. A mismatch names entries, not a message.

**One heap of waiting messages for each federate**, not a queue for each input. A step then costs what it consumes, and
not the federate's fan-in, which is 584 at the ledger.

**A timeout goes round a loop once.** In the port a zone feeds a yard chain that feeds the zone 200 ms later. Followed
without limit, one timeout would make every later tick on that grid uninformed.

**Release samples go through a shared mapping**, as distances between federates under a common tag and time. They need
no system call, and what is written survives SIGKILL. The writing later moved to [a thread of its own](holds.md#when-the-disk-stalls). Lags are rounded up, so rounding never makes a late decision timely.

## What went wrong

The follower was first taken to be free, on the guess that fresh log entries sit in the page cache. They do not: the log
uses direct I/O. All figures are for the port at scale 1 on 4 nodes, on a machine busy with other work, so they are noisy.

| Follower | Disk reads, whole machine | Median brake lag |
|---|---|---|
| Seeking to each copy's last entry at every look, to learn its term | 700 to 1,000 MB/s | not measured |
| No seeks, all three copies compared as they grow | 390 and 430 MB/s | 49 and 53 ms |
| One copy, read 2 MiB at a time; the others compared at rest | 200 and 215 MB/s | 39 and 55 ms |
| The same, 256 KiB at a time (chosen) | 210 and 270 MB/s | 32 and 26 ms |
| Suspended, for comparison | 20 to 340 MB/s | 17, 20, 29 and 34 ms |

So checking still costs some lag where the disk is the limit. Idle I/O priority was not tried: under constant writes it
could starve the follower until the log is trimmed.

The follower's resident memory grew without bound, to 1.7 GB in 24 s, though a heap profile at scale 0.3 showed a peak of only
68 MB against 231 MB resident. The likely cause is that glibc cannot reuse the holes left by large aligned buffers. A fixed
threshold for mapping big blocks took 414 MB to 86 MB at scale 0.3, and the full run to 114 MB.

That threshold gives every entry over 256 KiB a mapping of its own. Only large shards have such entries, so it made `replay` and `verify` [steep](benchmarks.md#what-the-port-did-not-show). It now holds only while a running log is followed.
Logs at rest take twice the memory without it: 85 MiB to verify 7.7 GB of the port. Cutting aligned buffers from ordinary blocks, which should leave no such holes, made no difference to the follower: 76 MiB after 200 s at scale 0.5, and 64 MiB with
neither cure. So the growth did not come back in that run, on a log in memory, and we do not know why. The follower kept the threshold until [a larger load showed its cost](three-copies.md#the-reader-in-up).

Nodes read through the same buffers, but do not grow. At scale 0.1 with a subscriber reading the window from disk all the time, three nodes
levelled off at 70, 68 and 91 MB after 70 s, against 63, 62 and 79 MB with the fixed threshold. One log that took 12 GB while it was
thinned and read back stayed at 87 MB. So nodes keep glibc's default, which spares them a fresh mapping for each large batch.

A first model of tardiness had every verdict follow its message. A quarantined federate gets its verdicts when it is
released, so such messages now wait, marked, and may not be consumed.

## The nodes now wait for the checker

After a blackout `--verify` failed with "history was trimmed before it could be checked". The replay window is in clock time, and the checker lost the race in two ways.
Shards that catch up write two or three times as fast as usual, on a disk that then gives a low-priority reader 50 MB/s. And a new `up` first reads all that the last run left.

| Option | Verdict |
|---|---|
| Skip what earlier runs left | It mends only the second case, and checks less. |
| Count the window in bytes, or raise it | Any figure loses some race, and it costs disk in calm. |
| Give the checker priority | It would take the disk from the recovery that it is there to watch. |
| **Bookmarks** | Built. `up --verify` keeps the last index read of each shard in a mapped file, and its nodes treat what follows as inside the window. |

Like the window, a bookmark gives way at three quarters of the quota, so a stuck checker cannot make a shard refuse messages. The run then fails as before.
The test stops `up` for 500 ticks under a window of 1 ms.

Some of those failures had no trimming in them. A run that was suspended while it caught up ended with ranges of overtaken messages open, and the sums of such a link cannot be compared. That still fails the run, but now says so.

## What a report counts as owed

The report took the ticks of the nearest timers as the work that was owed, and ignored a release at any other tag. With no timer it counted only what was released, so it could miss nothing.

| Federation | The sinks | The old report | Now |
|---|---|---|---|
| A sensor whose one reaction runs on a tick and on an action, and writes only on the action | 100 of 100 | 0 of 101 | 100 of 100 |
| The benchmark `silent` at size 20, where most ticks write nothing | 3,471 of 3,471 | 3,489 of 4,020 | 3,489 of 3,489 |
| The benchmark `jitter` at size 20, with no timer on its path | 21,558 of 21,558 | The same | The same |

The first guess was that `jitter` would show the fault, and it did not. The report's span has one more tick than the benchmark's.

| Option | Why not |
|---|---|
| Count only releases | Work that never comes is no miss |
| Excuse a tick if the member was informed at it | An alarm behind one sensor that always times out would owe every tick |
| Keep every step and message of every federate | The port has two million a second |

So the logs decide, but only along the paths to budgets, which end at the nearest timers. An event that its federate never ran is owed, and one that it ran is owed only through what it wrote. Tags are kept as evenly spaced runs, so regular
traffic takes no room, and jittered traffic takes 12 bytes a tag until the run is summed up. A guard that wrongly writes nothing would now pass, so a sink with a `command_period` is still owed a command in each.
