# A bridge that another had overtaken exited

**Found by** a model that checked a record of clients' requests under faults (`overlapping-bridge-loses-durable-place`). It first showed in a random run with a quota of 2 MiB and a failover.

**How it showed.** A new bridge started beside the old one, while events had waited for longer than the replay window. The new one exited with 1, saying "older than the replay window". The old one was then ended as planned, so none was left. Nothing was lost.

**Cause.** Each connection of a durable subscriber has its own cursor, but the log is kept only from the subscriber's acknowledged place. The bridge that was ahead acknowledged, and the log was trimmed under the other. The bridge took any refusal of a durable route as final.

| Option | Verdict |
|---|---|
| The node moves such a cursor up to the acknowledged place | No. A client that resumes from a cursor of its own, as after restoring its database, would skip messages with no word. |
| Keep the log for the slowest connection | No. A frozen reader would fill the quota with what has been acknowledged. |
| The bridge subscribes afresh | Taken. All before that place is at the broker, since only a bridge's confirmed sends are acknowledged. |

It still exits if the fresh subscription is refused, or starts where the failed one did. Two `tail --durable` of one name are left as they are: the slower is told, and the manual now says so.

**Cost.** None. Events that it had read but not sent are read again.

**Test.** `BridgeFaults.ABridgeThatAnotherReaderHasOvertakenGoesOnFromTheDurablePlace`.
