# Leases with one copy

## The problem

On the peers' workload with a node per stage, one copy carried 1.4 million messages a second, three copies 2.7, and Cyclone DDS 2.4.

The first guesses were a saturated thread and the cost of encryption. Both were wrong. At 4.2 million on eight cores, over half of all samples were idle, and no function of ours had 2%.
With logs in memory p99.9 was 21 ms, and on the disk 37 ms, for the same CPU. Each of the four stages waited for its own sync, so any slow moment of the disk was a miss. Three copies had [leases](leases.md), and one did not.

## Options

| | Why, or why not |
|---|---|
| A lease for every sole copy | This is "at once" of the leases' journal. Every crash would bind the shard, which could then hold past its maxwait for a sender that is gone. |
| **A lease only where nothing can time out** | Being bound then puts nothing off. That covers sources, federates that wait forever, and relays and sinks with one input and no events of their own. |
| Hold entries in shared memory, which outlasts the process | A killed node would lose nothing. It needs a second kind of log, and a way to tell a reboot from a restart. Not built. |

The planner decides. The simulator checks apart from it that such a shard never times out; 161 of them ran in 1,000 seeds.

## The price

- **After any crash the last tags run again.** With changed or nondeterministic code they may differ from what has left. Three copies run that risk only when two lose their memory.
  The first version (dd82fd8) applied to a cluster of one node too, where one copy is the default, and so weakened the default. Now it takes `copies = 1` on several nodes.
- **No stop can come before a bound.** With the usual lease of 1 s, three tests failed that stop a federation 200 to 250 ms after a kill, and one still did with 250 ms. The lease is 200 ms, which is less than the port's node takes
  to start. A shard that was killed just before a stop can still take it up to 200 ms late. And a disk that stalls for longer than about 150 ms shows in the lag.

## Figures

`./dev bench peers --only a`, runs of 4 s with logs on the disk. Old and new in turn at 6 million, on eight cores of a machine whose disk had other users:

| | On time, % | p50, ms |
|---|---|---|
| Commit first | 0, 0, 0 | 225, 250, 136 |
| With the lease | 93, 100, 80 | 5.5, 5.3, 6.2 |

| Largest load, messages/s | One copy | Three copies | Cyclone DDS |
|---|---|---|---|
| The same eight cores: the search, with three passes | 6.0 million, 0.59 µs each | 2.7 million, 1.2 µs | 2.4 million, 2.2 µs; 3.6 million passed twice in three |
| Ten cores of an otherwise idle machine, one run a load | 6.0 million, the most tried, 0.90 µs | 2.7 million, the most tried, 1.7 µs | 2.4 million, 3.3 µs; 3.0 million failed |

On a third machine, whose host made everything three times as slow, all three failed at every load tried, DDS at 2.4 million included.

## What limits it now

The one disk's bytes. A message is logged by its sender and again by its receiver, about 160 bytes for 64, in each copy. `tagwarden up` reads one copy back.
So 6 million with one copy write about 1 GB/s, and 2.7 million with three 1.3 GB/s. Four `dd` writers got 0.8 GB/s on that third machine, and [0.9 to 1.3](one-disk.md) on another.
Where runs fail, half of the cores are idle. Three copies passed 4.2 million once with logs in memory and once on a rested disk, and then failed at 3.6 on the disk.

Twice DDS's load with three copies would be 2.3 GB/s. That needs a disk for each node, or a receiver that does not log what it gets, and so cannot recover without its senders.
