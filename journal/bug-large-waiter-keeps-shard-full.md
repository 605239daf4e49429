# A federate that waited with much kept its neighbour's backlog from draining

**This is open again.** The fix below and its tests rested on a pause for each federate, and were [undone with it](bug-backlog-stops-brakes.md#why-it-was-undone). No fault was found in this part.

**Found by** a model testing the fence from outside, as `large-waiter-keeps-shard-full`.

**How it showed.** A report waited for a client with 3 MB. A ledger beside it later lost a sender, and filled the quota. When the sender was back the ledger did not run, and all ingress stayed refused.

**Cause.** The fence stood 1 s past the report's tag for the whole shard, though the ledger sent the report nothing.

**Fix.** Each backlog, and all that feeds it, may run to 1 s past that backlog's own tag. Its links and awaited ports are let in as far. No federate passes a full receiver that it sends to.
A backlog loses this once those that wait before it have grown by a 16th of the waiting inputs. No limit is earlier than before, so [the proof against jams](bug-full-shards-jam.md) stands.

| Option | Verdict |
|---|---|
| Move the one fence to the latest backlog | It opens the waiter's links too. The waiter then grows, and takes the fence back before anything has drained. |
| Free only what does not feed the waiter | A ledger that sends the report one number for each megabyte could not drain. |
| No limit on growth | A sender that feeds both would fill the disk for the waiter. |

If the sender that a backlog needs also feeds a waiter heavily, the drain would take more room than it makes. The shard then still waits, and `status` names the waiter.

**Tests.** `Fence.AFederateThatWaitsWithMuchDoesNotKeepALaterBacklogFromDraining` failed without the fix. `ALaterBacklogDoesNotFeedAWaiterWithoutEnd` holds the bound.

**Cost.** The waiting inputs can grow by a 16th more under each leader. A review takes one more pass over a full shard's inputs.
