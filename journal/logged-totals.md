# The metrics' totals are a shard's state

## The problem

Each node counted what it released as a leader, and a dashboard summed the nodes. A leader that dies just before a commit and one that dies just after it leave the same followers, and only the second has counted that entry.
So its successor had to guess, and 100 releases were counted as 100 or 101. [An earlier entry](bug-failover-counts-twice.md) tells of the guesses: what it had heard to be committed, when its process began, and whether the log ended with a parting record.

## The options

| Option | Verdict |
|---|---|
| Tell followers of commits sooner | It only moves the moment. |
| Log how far the counting has got, and keep the counters in the node | That was rejected before, rightly: the last such record is in the same doubt. |
| Have every copy count the log's records | A release's lag is known only to the leader, and followers would have to decode every entry. |
| Log the totals with the place that they cover, and show only committed ones | Chosen. What a dead leader had counted past its last record was never shown, so its successor can count it again. |

## How

`SinksDone` already said how far the log had been fed to sinks and counters. It now carries the totals that have changed, and a checkpoint has them all. It rides on the next batch, or gets an entry of its own after 250 ms.
The time through which each federate's work was written off as missed is a total too. Otherwise a successor would count as owed again what a stalled leader had already given up on.

The shard sees only numbered integers. `metrics/numbering.hpp` gives them their meaning, so the runtime does not depend on the metrics.

`was_reported`, `released_again` and the parting record are gone. The Prometheus test used to allow a surplus for each failover, and now demands the log's very counts.

## Cost

- A series moves between nodes with the lead, so queries take each shard's maximum first. The shipped rules do so. There are series for each shard, and not for each node.
- A burst's end costs one more entry, and so does each tick of a budgeted timer that is slower than 250 ms. The totals are shown that much later.
- The count is exact, but the lag of a dead leader's last releases is lost with it. Its successor times them anew, so they may count as late, and never as more punctual than they were.
