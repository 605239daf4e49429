# A recovery revived a maxwait that a Python federate had taken back

Of the simulator's seeds 700,001 to 720,000 at 76c66461, one failed: in 712863 a federate replayed differently. It had run the first phase of a tag, every node had lost power and come back with other code, and the second phase ran after the move.

**The new code had nothing to do with it**, though it was the first suspect. The history gave the cause away: the log left the federate with a maxwait of 14 ms, and the new leader counted its hold from 4 ms.

A maxwait that a first phase sets waits in the open tag, and holds unless the second phase sets another. The log has a `MaxwaitChange` only if the result differs from the old value.
A recovery passes over a Python federate's steps, and loads the state that was logged with them. When an entry ended between the two phases, that state had the waiting maxwait. Passing over the second phase then put it in force, since a step that is not run sets nothing.
If the real second phase had gone back to the old value, no record corrected that. The federate then saw a wrong `maxwait()`, and timed its inputs out by it.

| Option | Verdict |
|---|---|
| Log a `MaxwaitChange` at every second phase that had one waiting | It leaves two sources for one value, and logs that are already written stay wrong. |
| A step that is passed over changes no maxwait: only the log's records do | Taken. It is one line. |

C++ federates make their steps again, and were never affected. Neither is 0.2.0, which logged no states with steps.

`LoggedState.AMaxwaitThatTheSecondPhaseTookBackStaysSoAfterARestart` needs only a restart, and fails without the fix.
