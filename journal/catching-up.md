# Catching up after every node was down

## The problem

With all four nodes of the port killed for a second, every shard led again 0.3 s after the restart, and then the lag grew until the run ended.

## What a trace showed

The first guess was that the links' backlogs were starved by pacing. A line from one shard every 200 ms, with logs in memory, showed two other things.

| Seen | Cause | Fix |
|---|---|---|
| 12-25 MB uncommitted, and 300-500 ms for a commit. The oldest tag stood still for 9 s, since a bound leader waits for a chain of twelve such commits. | A busy worker reads its socket late. The transport took that for a queue in the path, and shrank the window of the copies' lane to 256 KiB. | The kernel's arrival time is taken off the round trip. |
| Then the lag stayed at 1.97 s exactly, for as long as the sources ran. | A sweep gives each federate one tag, and each sweep let one new tick in. Readers gain only in idle time, and there was none, because deep queues are slower than shallow ones. | A tick that is 20 ms late already waits for up to eight sweeps. |

| `--fault at=2s,node=all,kill=1s`, one run each | On time again after the restart |
|---|---|
| Before | Never |
| The least window raised to 2 MiB | Never: 2 s behind |
| And ticks wait | 4.5 s |
| Arrival times in place of the larger window | 4.8 s |

The larger window was not kept, since on a slow path it would put 17 ms of catch-up ahead of live frames. Once the queues are empty, the shard runs at three times the clock.

## Where a new leader starts letting ticks through

Starting at the shard's oldest event (61fe675) kept the ticks of an outage in order. A review found its price: after a release from quarantine, or a failover with one slow federate,
every other federate in the shard stood still until that one backlog had run. It now starts at the latest tag already run, if that is later.

## Longer outages

After an outage of 6 s at scale 1, the port had not caught up 13 s later, and took 3 GiB. The guess was a cost that grows with the backlog. A profile had none: with short queues a shard runs at 2.4 times the clock,
which is just its worker's load in calm. A line from each leader every 250 ms, and a count of the bytes that each reader fetched from the log, showed rings in which being slow made more work.

| Seen | Cause | Fix |
|---|---|---|
| For 3 s the oldest tag stayed within the lease, and 28 MB were queued. On the disk it never left, and 400 MB were. | A bound zone waits for twelve hops of the yard, four times over. Meanwhile sources ran seconds ahead, and each hop queued behind their messages. | While a lease binds a shard, 2 MiB at federates that are held up stop new ticks. |
| Nodes read 1.2-1.7 GB/s, and wrote half as much. Over half was for the incident logs. | Shards that are behind time each other out, so nearly every entry has an incident. Each copy's keeper had one turn in eight, fell out of the cache, and read the whole log back. | It gets every turn. |
| The same, once the disk slowed down | It wrote one page of 128 KiB for each sync, and a storm fills 25 a second. And late commits were out of the cache before it could see them. | 16 pages may be on their way, and the cache grows to 80 MiB for entries that it has yet to see. |
| 64 MiB uncommitted, sinks fed from the disk, and leaders deposed | "Always twice the clock" was more than the disk had. | That rule ends at 6 MiB. |
| Each link read the outage's log again | A faster shard had closed those tags, so the slower one's messages were overtaken, though they were in memory and no live work was there to protect. | A receiver that is far behind lets nothing be overtaken. |

Snapshots were 15% of the bytes, for a quick failover that is worth nothing so far behind. They now come an eighth as often there.

Neither hold may be unbounded, so both give way to a least speed: ticks stand still for 2 s at most, and then go an eighth faster than the clock. No input is waited for any longer than before.

`--nodes 4 --verify` on eight cores of a machine with a load average of about 30, whose disk others used. Each figure is one run, and each row includes those above it.

| Outage of 6 s | On time again after the restart, in memory | On the disk |
|---|---|---|
| Before | 7.9 s; in another run, never | Never: the oldest tag had not moved after 16 s |
| Ticks wait for buried readers | 4.1 s | |
| Nothing is overtaken | | Not within 20 s, twice |
| Keepers' turns, 6 MiB, fewer snapshots | | 5.6 s |

After 60 s, in memory, it took 51 s and 1.6 GiB. After 25 s on the disk, which fell to 300 MB/s for part of the time, it was not on time 52 s later. With the keeper's pages and cache it was after 40 s, through a like dip.
At a load average of 55, where the calm port takes more of each core, four more runs of the 6 s outage took 7.2 and 7.9 s on the disk, and 10.3 and 15.5 s in memory, with 1.1-1.3 GiB.

### Not kept

- **Shards that are behind wait for each other.** Each parcel would carry its sender's horizon, and timeouts would go by the slowest. That would remove nearly all timeouts of a catch-up, and keep its decisions informed.
  But a recovering shard promises one more maxwait and no more, and the simulator checks that. It was worked through and not built.
- **Ticks wait for a link with 4 MiB on its way.** Built. After 12 s on the disk it took 10.6 and 11.8 s with it, and 10.2 and 12.6 s without. It would also let a slow bulk reader hold up the brakes.
- **Keep an absent receiver's messages in memory**, up to 16 MiB, to spare the reads in the last point below. Built. At scale 0.5 on four nodes bystanders were 97.9, 93.2 and 94.5% on time with it,
  and 89.4, 91.7 and 92.2% without. But the build before all this work had 90.7-98.6% in five runs, so the machine's noise was as large as the gain, and the target is 99.99%.

## What is left

- Catching up is as quick as one thread for each shard allows, or the disk: at 2.4 times the clock the port writes 1.2 GB/s. A disk that has less than the port needs in calm never catches up.
- Where the disk is the limit, shards drift seconds apart. The faster ones' links then fall back on the log, and those reads slow the rest.
- Decisions of the catch-up are mostly uninformed, since the faster shards time out the slower.
- With `--pinned` on one disk, bystanders are 99.999% on time during a cut of 10 s, and 95-96.5% with the 2 s after it. Senders then read 650 MB of log to find the drives' few commands, and the returned shard reads its own
  110 MB once for each of three links. Shards with timeouts have no lease, so their commits wait behind those reads.
