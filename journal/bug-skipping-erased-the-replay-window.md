# Restarting the nodes in turn erased the replay window

**Found by** two models, one testing disks and one checking a record of clients' requests: `disk-reboots-erase-history`, `record-restarts-erase-replay-window`, `disk-from-start-asks-one-copy` and `record-from-start-begins-late`.

Each node was away for 4 to 8 s in turn, with `status --copies` awaited. A window of `forever` was then gone from all three disks, and `--from-start` began late in silence. After two such restarts it began late although the third copy had everything.

## Causes

- A copy that lacked 256 entries before the last round was told to skip, and dropped its whole log, though the leader had every entry.
- A lender moved a reader that sought the start up to its own first entry, so the first copy to have anything passed for the whole window. Two seconds of silence passed for "gone".

## Fix

A copy skips only what its source has trimmed. Lenders never jump: each says where its log begins, and once all have, the reader goes to the earliest. Silence means waiting.

| Option | Verdict |
|---|---|
| Skip, and fill the gap later | Needs logs with holes. |
| Keep the source from trimming past a copy that it feeds | Not needed. What a second skip drops is outside the window, and catch-up outruns the log's growth. |
| Always wait for a silent copy | Two ordinary states would then wait for a dead node. A restarted leader did not know that it held the whole window; it now reads the time of its first entry. A leader whose own quota cuts the window does not wait, since `status` says that the window is cut. |

A reader that waits for a silent copy does not hold up a stop.

## Cost

A refill carries the whole window, and a copy that was away carries all that it missed. Meanwhile the shard has no copy to spare, and a shard that is pinned to a new disk stands. This was not timed on the full port. Windows that are already short stay so.

## Tests

`Window.*` and `ShortLeader.*` in `tests/recovery`, and `Streams.ACopyFarBehindSkipsNothingThatItsLeaderHolds`. The tests of borrowing had made a short leader by a refill; they now trim its log.
