# A chain of 1 ns delays never ended

**Found by** the simulator, and repeated on a node as `stress-k39-nanosecond-chain`. The shard fell behind without end, and `stop` never returned.

**Cause.** The count of rounds began again whenever the time changed, even by a nanosecond.

| Option | Why not |
|---|---|
| Keep the count across any gap under 1 µs | A stamped port and a burst of tardy messages move on by a nanosecond just so that they use up nobody's count. Their readers would be quarantined. |
| Drain the count as time passes | A program that uses most of it at each tick would no longer have it at the next. |

**Fix.** The count is kept across a gap under 1 µs if the step has no message and is made by actions that the federate's own reactions scheduled.

**Cost.** A finite chain of over 100,000 such rounds, which used to run, is now quarantined.

**Left.** A cycle of connections with `after` under 1 µs still has no limit across times. A member that hears only the cycle cannot tell an endless exchange from a burst that another member takes in from outside, and to quarantine it for the latter is worse than to fall behind. `status` shows it as `overdue`, and [`stop` suspends it](bug-stop-waits-for-a-crawl.md).

**Tests.** `Endless.AChainOfNanosecondsIsEndedLikeOneOfMicrosteps`, and `RoundsUpToTheLimitsAreNobodysFault`.
