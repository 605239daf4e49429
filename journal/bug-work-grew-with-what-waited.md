# Two scans that grew with what merely waited

**Found by** a model testing under load: `stress-sink-retries-stall-shard` and `stress-pending-actions-scanned-each-step`.

## Sinks that had failed

3,000 sinks threw for 5 s, and their shard then stood nearly still for 25 s.

**Cause.** Each read the log for itself, up to 1 MiB in every poll.

**Fix.** They share one pass, with one limit. It starts at the oldest cursor and takes the others along as it reaches them. One pass in eight starts at the newest, so that a sink with a long backlog does not hold up one that stumbles once. Taking turns evenly was rejected, since groups that move at the same pace never merge.

## Scheduled actions

A federate with 200,000 actions an hour ahead took 2 ms for each step.

**Cause.** An output's frontier needs the first action that can trigger it, and that was a search from the start.

**Fix.** A heap of tags for each of the type's actions. Remembering the last result would still search everything each time that a rare action fires.

**Cost.** 16 bytes for each scheduled action.

**Tests.** `NeedlessWork.*`. They compare two runs by the thread's own time.

The sinks' case first had a limit of 8, and failed once by chance. Measured on a busy host, its ratio is 5 to 8 with the fix and 29 to 63 without. The middle one of five runs must now be under 16.
