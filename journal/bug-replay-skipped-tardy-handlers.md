# `replay` passed code whose tardy handler differed

**Found by** a model testing the checks from outside: `guards-replay-skips-tardy-handlers`. A handler that booked 1,000 in place of 1, or threw, gave "0 of 3 federates differ".

**Cause.** The command shares the replay of a recovery, which rightly takes a handler's actions from the log, and never looks at requests to stop.

**Fix.** The command adds an `EffectCheck`. It runs the handler at each tardy record and compares its actions with the stamps. After each step it compares the request to stop, the end of the stream and the maxwait with their records. A recovery pays one test of a null pointer for each step.

**Left.** The maxwait of a federate with reply inputs is not compared, since earlier formats log a first phase's change elsewhere.

**Test.** `Stored.ReplayComparesTardyHandlersAndRequestsToStop`. It has no case for the maxwait or the end of a stream. The simulator replays every run with this check, and so showed that a first version never saw the records of maxwait changes.
