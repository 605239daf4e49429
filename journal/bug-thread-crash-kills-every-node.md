# A crash on a handler's own thread killed every node

Closes `limits-worker-thread-kills-every-node`. Found by a model that ran the manual's admitted limits on real nodes.

**How it showed.** A handler called `std::async`, and an assertion failed there on one saved message. Three nodes died 24 times in 25 s, no federate was named, and an unrelated brake was silent for up to 15 s.

**Cause.** Only the threads of drivers had a guardian. A crash on any other ended the process, and each new leader met the message again.

## Fix

A thread that starts during a call or a module's loading gets a guardian too. When it crashes, nothing more is committed, it gives up the GIL, and it holds an inquest in its signal handler. The suspects are the calls that are under way at that moment, and one that ends is cleared.

| What is left | Outcome |
|---|---|
| The call that started the thread is asleep, and its other threads have ended | It is abandoned at once, and quarantined before another copy takes over. |
| That call, or the only suspect, passes its time limit | The same. This is how a pool's user is found. |
| No suspect | The starter is under suspicion, and the node restarts in good order. |
| Several suspects are overdue, or 10 s have passed | Each is under suspicion, and the node restarts at once. |

Three suspicions convict, unless the process had lasted ten minutes.

These were weighed on paper:

| Option | Why not |
|---|---|
| Blame the starter | A pool is started by whoever needs it first. |
| Blame the call that the starter's worker is in | A library's background thread crashes during a neighbour's call. |
| Blame a suspect that is still there after half a second | A sound sink may wait that long for its database. Only the time limit is promised. |
| Abandon the starting call while its other threads run | They would write into a stack that the worker uses again. |

**Tests.** The six `LostThread` tests of `tests/containment` failed without the fix. They cover `std::async`, an exception that leaves a sink's `std::thread`, a pool that another federate started, a pool that the module started as it loaded, a slow and sound call beside the crash, and a thread that nobody waits for.
The find now costs no death, and its brake is silent for 0.1 s. `LostThreadOfASink` demanded the node's death for a throw, an abort and an exit. Those cases now demand the sink's name, stopped devices and a restart.

**Elsewhere.** A Python sink whose thread crashed with the GIL was quarantined too. The pool tests stand for OpenMP, TBB and OpenBLAS, which were not run themselves.

**Cost.** A pool's crash takes the caller's time limit to judge, in which that node commits nothing. Other copies may take over meanwhile and meet the same, so each node can restart once.

**Left.** A thread of a module's loading that no call waits for still ends the node, since no federate is tied to it. Two workers that are stuck on one dead pool three times running are both convicted. So is the starter of a pool to which another federate three times hands a bad job without waiting.
