# A driver that failed slowly was never a trouble

**Found by** a model testing the [trouble `device`](bug-healthy-while-work-was-owed.md) from outside (`slow-driver-failures-unreported`). A driver waited 61 s for its device and threw, again and again, and `status` stayed healthy.

**Cause.** A run of over a minute passed for a sound one, though it was all waiting. A connection to a dead host takes about two minutes to fail.

**Fix.** A run counts as work only until its last saved message or progress. The trouble also ends once the driver delivers two minutes after its failure, so a long wait does not keep it up for twice as long.

| Option | Verdict |
|---|---|
| A longer window | A sound driver that connects again every few minutes would be a trouble. |
| Only runs that saved nothing | It misses one that sends a greeting and then waits. |
| No limit on a quiet run | A button's driver that connects again each night would always be a trouble. Nothing tells it from one that takes a day to give up, so an hour without failing counts as sound. |

**Cost.** A clock reading and a lock for each of a driver's messages, on the client's thread. A sound driver that has nothing to say, and throws more often than hourly, is now a trouble.

**Tests.** `Pumps.ADriverThatTakesOverAMinuteToThrowAgainIsATrouble` failed before. `FailureStreak.*` has the rest.
