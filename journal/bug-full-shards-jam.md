# Full shards deadlocked, refused the client that they waited for, or ignored the quota

**Found by** a model testing under load, and one checking a record of clients' requests. Closes `stress-k26-subscriber-holds-full-shard`, `stress-swamped-full-shards-deadlock`, `stress-awaited-client-refused-for-good`,
`record-awaited-progress-stuck-at-quota`, `stress-quota-ignored-for-awaited-shard`, `stress-quarantine-blinds-healthy-guard` and `stress-k25-catch-up-fills-disks`.

## The cause

A full shard either stopped whole or was exempt. Stopped, it could not run what would drain it, and two such shards took each other for absent. Exempt, it filled the disk: its own timers, a link with one awaited channel,
and overdue ticks all went past the quota. There were three mechanisms for this: a hold, a throttle, and withheld acknowledgements.

## The fix

One `Fence` replaces them. A full shard always runs its engine, but starts no tag more than 1 s past the oldest one that it or a full receiver has yet to run.

- **Why it cannot jam.** The federation's oldest tag needs nothing later, and every fence is past it. A link is held only while its readers know it 1 s past their oldest tag, and never inside a loop.
- **Why it is bounded.** The fence stands while one reader has left 16 MiB, or a 64th of what is stored, untaken. It rises by at most 8 MiB of log between two trims.
- A full receiver tells each sender the oldest tag of that link's readers. A held sender stops at once. If the link cannot be held, the sender takes the receiver's fence for its own. It does not pass that on, or a ring would keep itself full.
- A shard with deadlines is fenced only at the limit of a disk. Its overdue ticks are paced a little earlier. Until then it goes by a link's furthest reader, so a quarantined one blinds nobody.
- A publisher that opens its session again lists its ports that have unsaved items. If one is awaited, what comes before those items gets in.

| Option | Verdict |
|---|---|
| A fence that only rises, from the furthest step | Any ticking federate puts that at the present, so a drain could write without limit for a reader that is away. |
| Stand for any reader that is behind | A nightly job that is owed one number would block the drain. |
| Move the fence at the housekeeper's four ticks a second | A backlog would drain at four times the clock at most. It now moves every 20 ms while there is work. |
| Fence overdue ticks at the quota | After any failover, a quarantined neighbour or an absent reader would hold the brakes at the quota for good. They are only paced. |
| Hold a link by the shard's oldest tag | It holds senders that have nothing to do with the backlog. |
| Fence deadlines for any backlog on a nearly full disk | Three ordinary seeds then paused a guard over a few kilobytes, because something else had filled the disk. |
| Let progress overtake a session's other items | It breaks the session's order. |

## Three mistakes in the first fence

A model testing the fence from outside found them. The first and the last were regressions.

- `fixf-small-waiter-keeps-shard-full`. The proof above shows only that the oldest tag can run. If that one waits for a client or a release, a neighbour's later backlog stayed behind the fence, and kept the shard full.
  The fence now goes by the oldest tag that is left once federates with an eighth of the waiting inputs are set aside, and tells senders the same. That is never earlier than before, so the proof stands.
  A waiter that is fed meanwhile passes the eighth and counts again. Inputs under a 64th of what is stored move nothing. Going by the largest backlog was rejected: the other waiters could together grow to many times its size.
- `fixf-one-owed-message-stops-drain`. An absent reader was charged 72 bytes for every entry, and a paused shard with a node-stamped port logs 20 a second. At a quota of 2 MiB the fence stood after 23 s.
  Only entries with a step are charged now, since standing saves no others. Charging only entries with a message would let silent timers pin headers without limit.
- `fixf-paced-guard-never-catches-up`. The pace of 32 MB/s was below the shard's usual 48 MB/s, so it never caught up. Overdue ticks may now always go at one and a half times the clock.
  A pace that is a share of the free space was rejected: it would spend the reserve fastest just after a restart, before any trim.

Each has a test in `Fence.*` that fails without its repair. A review of a full shard now takes a pass over its inputs.

## What is left

A waiter with more than an eighth of the waiting inputs still pauses a neighbour's backlog. So does a full receiver whose own backlog waits.
A link is held only as a whole, so a ledger that waits at the limit of its disk can stop a sender with deadlines that has room (`fixf-waiting-ledger-stops-remote-guard`).

`stress-k35-absent-reader-stops-brakes` still shows, and its test is `load/absent-reader-stops-brakes`. Its lidar saves 8 MB/s for a reader that never comes, on a disk of 160 MiB. Saved messages may not go, so the lidar must stop, and the brake is then blind at best.
Letting it decide blind would still add a header for each of its entries, and only puts the end off. The shard now stops while it has room to commit, and goes on by itself when the reader is back.

A drain that writes far more than it reads can still fill a disk. So can a sender's whole backlog, if its link has a quiet channel, since a backlog carries no frontiers. Progress that is behind more than a publisher's window still needs a publisher of its own.

## Tests

`Fence.*` in tests/recovery. The simulator's seeds from 1,000,000 on have a quota of 12 to 48 KiB or disks that nobody enlarges, and a long outage. They must still serve every client and reach a stop.

## Cost

At the quota, a federate that waits or is quarantined pauses its whole bulk shard, and senders whose links cannot be held. A shard with deadlines no longer holds back what its healthy federates read, so it can pass its quota further.
Protocol 3 changes in `Ack` and `OpenSession`. A full leader scans each entry once more.

What was left then is in [the large waiter](bug-large-waiter-keeps-shard-full.md) and [the brakes](bug-backlog-stops-brakes.md).

## The check of `capped` overruns

Seeds with small disks once excused every such overrun, and a model that reviewed them found that too wide: it checked neither that room was short nor that the pause ends.
The other seeds excused none, which was too narrow. In seed 701062 at 30afc5e, a disk filled under a shard with deadlines that was past its quota of 48 KiB, and it stood at its fence as the manual says it does.

Now one rule holds for all seeds. `Shortages` looks at the simulated disks every 5 ms, and applies the manual's limit without asking the shard. The overrun must come within a maxwait of the next review of the fence after the shortage, or 600 ms later if a receiver was short.
It overestimates what a shard stores, by whole files and the node's whole shelf, and does not ask whether that is a backlog.

| Planted bug | Caught by |
|---|---|
| A shard with deadlines is fenced at its quota | 26 of 251 cramped seeds |
| Its fence is reviewed only every 3 s | 3 cramped seeds, in a run of under 801; all have small disks |
