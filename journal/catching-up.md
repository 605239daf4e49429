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

## What is left

- **On one disk it still does not recover within 6 s**, before or after. Catching up at three times the clock is 1.5 GB/s for that disk.
- Sources run a second ahead while the links are still being set up, and those queues take most of the time. Holding them back would also hold back federates that wait for nobody, so it was not built.
