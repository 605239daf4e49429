# Stops

Who ends a stop, and with what gap, has since changed: see [bug-shards-guess-at-stops.md](bug-shards-guess-at-stops.md).

## A stop that nobody finishes

A stop is a record in each shard's log, and the command that wrote those keeps no state. Only a process that started after the stop's *tag* ended one. So with `stop` and all nodes killed before the tag,
the restarted shards ran up to it and stood there: 0 of 500 decisions. Reading on showed the wider kind. With `stop` killed and no node restarted, they stood for good, and with some restarted, so did the others' shards.

| Option | Verdict |
|---|---|
| The nodes finish any stop that they find | Not built. Whoever restarts nodes wants them to run, and an interrupted `stop --at 1h` would go off an hour later. |
| A stop lasts as long as its coordinator's connection | Not built. A frozen coordinator keeps its connections, and a change of leader loses them. |
| A stop lasts while a coordinator keeps asking about it | Chosen. |

Three seconds are counted in the leader's own housekeeping turns, so a leader that was paused does not blame the coordinator. The record now has the time at which it was made, and a process that started later ends it at once.
That is harmless if the coordinator is alive, since it proposes again. With wrong clocks, 4 simulator seeds in 13,500 had a node that only *seemed* to have started later end a stop that was complete.
So only the first leader since a start applies that rule, and the others wait the three seconds.
"First" was judged by the log's end when the copy was opened. A new disk that is filled from a trimmed log counts the trimmed entries as committed, so it was not first, and left the stop standing. When the next stop moved it,
the shard ran the ticks of the whole pause: the port's ledger was wrong after a wipe in 2 runs of 109. A copy that was only behind, or filled from a whole log, did not show it. It now goes by the log's end when the copy first hears of a leader, or leads.

Giving up logs a gap, as a restart does. Letting the timers catch up was the other way. But a node that missed the exit can lead days later, and would then run days of ticks.

The coordinator goes on asking while it tells the nodes to exit. If the nodes that did not answer could lead a shard alone, the result is *suspended*, since that shard will go on.

The first tests of this passed on the faulty code. They ended with a clean stop and then counted the ticks, and that second stop had moved the first, so the shards had caught up. They now count before it.

## A stopped shard that no longer heard its clients

Past a stop a shard takes 4 MiB from clients, and then none once the stop needs none. It judged that by its own federates alone. In simulator seed 4093132 (at 047e3b8) a shard with nothing but a port called itself drained,
and left unread the progress for which another shard waited. The 4 MiB were never counted afresh either, so one stop could use up the next one's.

Now a port that is short of the stop counts as needed while any channel that leaves the shard is short of it too. That alone cured the seed. Admitting only frames for tags up to the stop would not do,
since a session's frames keep their order and the one that is needed may come behind any other. The price is that a silent port which another shard reads lifts the limit, as one that the shard itself waits for always did. The quota still holds.

## `request_stop()`

The request went to the node, which began an ordinary stop 50 ms or more ahead. A federate with a period of 1 µs ran 250,000 more tags, and a microstep loop never got there.

Now the step itself sets its shard's stop, at the furthest tag that the shard has run. Holding only the asker would let its neighbours run on with the clock, and the tag would differ between runs even in one shard.
The coordinator then tells each shard to halt where it is, and takes the furthest. No tag is refused, so there is no race with the clock.

If another shard is further on, the asker must run up to that tag, since a stop's tag is processed in full. So a request cannot end an endless microstep loop then, and the limit on microsteps does.

A requested or planned stop is not given up. The leader hands it to its node, which becomes a coordinator. Every shard has a planned stop, so they take turns: shard 1, then 2 and 3, then 4 to 7.

## `--stop-at` after a power cut

The docs asked for a tag over a second after the cut. A shard that had a lease may have run that second, so it cannot take an earlier stop. That gave no wrong answer and no stall: the stop moved to a later tag, as any does that has been passed.
It now moves to the earliest that is possible, and the caveat is gone.

## `stop && change`

It failed 7 times in 10. `stop` returned when the nodes had *heard*. Now a node keeps that one connection open until its process ends, and `stop` waits for it to close.

Under `up` there is a second holder: it keeps the directory while it writes its report. Waiting for any holder would hang on a running federation, and trying a node's `flock` to see whether it is held could make a starting node fail.
So a node also holds an open-file lock, which can be seen without being taken. `change` and `up` wait only while no node is left.

A federate that waits for a silent client cannot reach the stop, and silence is not absence, so the result stays *suspended*. But `change` could already carry a federate that waits behind a quarantine, with its queues and ticks, and this is the same.
Refusing such a stop beforehand was not built: one parked vehicle would then forbid every change.

A dry run on running nodes reads each log without a lock, and takes the last snapshots. The logs are read at different moments, so links are not compared, and messages that are merely on their way are not called lost.
