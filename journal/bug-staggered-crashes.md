# Each member of a bank cost a restart if they crashed one after another

Closes `staggered-crashes-restart-each`. Found by a model testing [the fix that caused it](bug-commits-after-a-crash.md) from outside.

**How it showed.** 40 members met one bug 20 ms apart. The node restarted 40 times, and a healthy sink fell 15 s behind.

**Cause.** After a crash no step counts, and each federate is held at its next. So a process found only the crashes of one tag, and the next got 20 ms further.

## Fix

If a federate crashes in a step as another of its type and shard did in an earlier process, the worker looks ahead once it has ended. It rebuilds the shard from the log, and runs it up to the present with nothing logged or sent.
No input times out there, and it runs only if the log names the process's own code. A federate of that type that crashes at the same place is convicted, so the next process bars it.
Any other crash is pardoned, since it may come from damaged memory. The time that restarts have lost is what it can see, so the further a shard is behind, the more one restart finds.

| Option | Verdict |
|---|---|
| Let the leader's own engine run on, unlogged | Its frontiers, holds and leases would all have to be kept from leaving. |
| Hold the bank back until the rest has caught up | The restarts stay, and one crash delays all the healthy members. |
| Quarantine the whole bank | Most members may be sound. |
| Look past the present | A port that stamps would promise what it cannot know. |

**Test.** `StrayWrite.ABankWhoseMembersCrashOneAfterAnother...`, with one copy and three. Both had 40 restarts without the fix.
The script's 20 members now cost 4 restarts, and its sink fell 0.6 s behind.

**Cost.** Such a restart takes up to 0.5 s of work longer, and 3 s on a slow host. A member that is found so is quarantined at its last committed tag, a little before the one at which it crashes.

**Left.** Members that hang still cost one restart each. So do those whose inputs from other shards are not yet in the log, and crashes that are further apart than a restart takes, which build up no backlog.

## The look-ahead convicted sound members

`look-ahead-convicts-sound-members` is open: the fix below, c9b9d91, was undone. Found by a model testing the fix above from outside.

**How it showed.** Two of 12 members aborted and left a shared buffer dirty. All 12 were quarantined.

**Cause.** The look-ahead ran in the damaged process, and took "same type, offence and place" for guilt. Damage gives just that. With three copies, the process that had lost the lead also began a replay, and convicted whoever crashed in it.

**Fix.** The look-ahead has moved to the start of the next process. That rebuilds the shard once, and runs it in a fork, which ends at its first crash. That member is barred, and the next fork starts from the same clean state without it.
A process with suspect memory replays nothing more, unless that replay has a broken federate itself.

| Option | Verdict |
|---|---|
| Hand the later verdicts down as suspicions, and try each in a fresh node | A restart for each guilty member again. |
| Try one suspect, and let it decide for all | A sound one may lie between two guilty ones. |
| A new thread or a new copy of the module for each try | Leaves the heap and the libraries as they were. |

**Test.** `StrayWrite.WhatACrashLeavesBehind...`, with one copy and three. `NewCodeCrash` was added with it, for new code that segfaults as it loads a sound state, and needed no fix.

**Cost.** A worker starts up to about 4 s later after such a crash, and each member that is found costs a fork and the steps before its crash. The log gives no place for those.

**Left.** Members that meet the damage in the one step that each still makes after the crash, or in the same replay, are still convicted (`crash-convicts-members-at-its-tag`): that is what lets a bank with one bug cost one restart.
A fork has one thread, so it finds nothing if a step needs another or a lock that one held, such as the GIL. Nor does it learn who called `_exit`. Those cost a restart each.

**Why it was undone.** A model testing it found three regressions.

| Find | Cause |
|---|---|
| `fixd-stale-trial-convicts-sound-members` | The fresh process ran its own log, which ends at the crash, up to the present. Another node had led meanwhile. In that made-up history the stamped ports were silent, so every member crashed and was quarantined. |
| `fixd-sigterm-waits-for-trial` | The trial never asked whether the node was leaving. |
| `fixd-busy-python-thread-defeats-trial` | A fork made while another thread has the GIL hangs. 20 members cost 11 restarts, against 3. |

The first is as bad as the bug, and needs no shared damage. A next try must run the trial only once this copy leads again, with the whole log. `NewCodeCrash` stays.
