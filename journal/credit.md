# One credit

## The problem

Eight mechanisms told somebody to slow down, and none knew of the others. Each case below is a test in `tests/recovery/credit_test.cpp` that failed before.

| Case | Before |
|---|---|
| A ledger fills its quota while a sender is dead, and the sender returns | Held for good. Its subscriber had nothing to acknowledge, and so looked absent. |
| Two sources catch up on 150 s, one with a slow disk | The other ran 148 s ahead of their reader: 300 MB of queues. |
| 17 busy links, and the receiver's disk stalls | 286 MB uncommitted, more than an entry may hold. Each link had its own 16 MiB. |
| A link of 100 MB/s and 40 ms of round trip is cut for 0.7 s | It never caught up. A link that was behind had 2 MiB. |

## The design

`Credit` makes every grant from one budget. A link's bytes are half an equal share, and half by what it lately had committed, so windows follow rates and need no measured round trip.
A tag limits overdue ticks, the shard's own and its senders', once overdue queues are deep. Live work is never held by a tag, and a shard with deadlines disregards the tag of one without.

| Option | Verdict |
|---|---|
| Bytes alone | On paper: a link with one quiet channel is what the oldest event waits for, so its other channels would be unbounded. |
| A tag alone, a fixed time past the oldest event | On paper: a sparse federation would catch up at that much for each round trip. |
| The same tag for every link | Built. It held the slow sender that everybody waited for to 1.4 times the clock. Only links that are ahead get it now. |
| No bytes for a link that is ahead of deep queues, in any shard (3ddb171) | Built, and kept only for bulk shards and at the quota. In the full port half the links were held and then served from the log, and the oldest tag moved at 0.15 times the clock. That run was on a crowded host, and the change was not timed by itself. |
| Refuse clients in place of keeping their frames | Not built, for [the same reason as before](overload.md#pushing-back). So their frames still wait in a queue, which now goes by the credit's tag. |

Two floors stop a grant from becoming a trap. Ticks that have stood for 2 s gain an eighth on the clock whatever is granted. And an event that has waited that long is left out, since holding others back cannot bring its sender.

## A limit for each federate

The tag was at first one for the whole shard, taken from its oldest overdue event, and given to every link that was ahead of that. After a blackout the port's poses then caught up in step with the slowest shard, on threads that were half idle,
though nothing that they sent was queued. A hot zone likewise kept every federate that a stall had demoted about 2 s behind.

| Change | Why | Gain |
|---|---|---|
| A limit holds only the writers of an overdue reader's queues, here or over a link. | The others fill no queue. | In its test a bystander is on time 5 s after an outage of 150 s, and was 100 s behind. The port, down for 6 s, had a gap of 8.3 s against over 12 s, in one run each. |
| None for a federate with a maxwait, and it times out a sender that stands at its limit. | No backlog may hold a tag. It first renews the limits, or it would time out a sender that it has just caught up with. | |
| A source stays overdue until it has caught up. | Its last 250 ms came all at once, as live work. | With early changes to the scheduler, 2 of 30 `hot-zone` seeds failed, against 4. |
| A receiver whose live work is not done within the tolerance pauses its senders' overdue work. | It cannot put off part of a link. | 2 of 30 to none, before there were heirs |
| Overdue work counts only its own uncommitted bytes. | Live traffic could use up its tenth. | Not timed |
| The horizon follows the clock only while nothing overdue is pending. | It leapt whenever a turn ended with nobody held, and the catch-up lost its order. | Not timed |
| A receiver tells its limit before its first commit. | In a test the sender had run 80 s by then. | |

## What turned up

- A paused shard made a round of snapshots each interval, and each left thin entries: 1.4 KB a second in the test. The old window of 16 MiB had hidden that, by putting the pause off. It now makes none while its readers take nothing.
- After a restart a log held two replay windows, since all its old entries had the date of the first new one. They now go in sixteenths.

## Figures

Single runs on a 32-core host with a load average of 50 to 120, so only large differences count. The simulator's are exact.

| | Result |
|---|---|
| `tagwarden-sim --load blackout`, 6 seeds | Memory and disks within twice the calm; they were 3 to 5 times |
| `--load hot-zone`, 3 seeds | Memory at most 1.9 times the calm |
| `--load far`, 6 seeds | No decision missed |
| `./dev bench far` | 93.5% on time |
| The port on 8 nodes of one thread, `--surge 40` | Collapses as before, and took 5.9 GB against 4.1. The hosts were starved. The cause of the difference was not found. |

The last row shows the limit: a shard with deadlines takes all live traffic up to its quota, and only the shelf bounds its queues.
