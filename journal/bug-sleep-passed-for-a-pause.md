# A reaction that slept passed for a paused host

**Found by** a model testing the guards from outside: `sleeping-reaction-called-frozen`. The overruns behind a reaction that slept for 300 ms had the cause `frozen`.

**Cause.** A worker counts as lost all the time in which it neither ran nor meant to sleep.

| Option | Verdict |
|---|---|
| Count the thread's voluntary switches | SIGSTOP and a frozen cgroup are voluntary too. |
| Add the sleep to the thread's running time | That takes away the grace and the patience of a stop, on which a sink that blocks relies. |
| The watchdog says when it sees a call asleep | Taken. It stands still with a paused process, and tells sleep from starvation. Only the cause changes. |

**Cost.** The watchdog reads one more file of `/proc` when it first sees a call.

**Left.** It looks every 50 ms, so a shorter sleep is seen only by chance (`short-sleep-called-frozen`).

**Test.** `Surroundings.AreNotBlamedForAReactionThatSleeps`, seen to fail without the fix.
