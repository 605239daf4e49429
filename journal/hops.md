# The hop that was planned, and the one that is

## The problem

Every `auto` maxwait rests on `hop`, 4 ms unless the cluster file says otherwise. Between sites or on a slow disk a hop takes several times that. Nothing said so: one late source then caused timeouts all
the way down, and the incidents blamed each sender in turn. `doctor` times a disk before the start, and no network.

## What is measured

| Option | For | Against |
|---|---|---|
| Each parcel at its receiver, from the sender's seal | The whole hop, with its tail | It needs the clocks' offset, whose bound is often 2 ms, half of the default hop. And a field in every parcel. |
| Three one-way delays, from the round trips | One number | It misses the disk. |
| **The sender's wait from seal to release, plus half the transport's round trip** | One clock, no bytes on the wire, and the two parts say where to look | The crossing is a mean, and leaves out a busy receiver. |

Only the last was built. The p99 never takes the one longest wait, or a quiet shard would report its start for ten seconds.

## Saying so, and not acting

Stretching the maxwaits at run time was not built. A budget that has room for 4 ms hops may have none for 30 ms, and only the user can say whether the deadline or the informed share gives way.
A slow hop is a note and no trouble, since a federation with slack meets every deadline in spite of it, and `restart` and `drain` wait for health.
