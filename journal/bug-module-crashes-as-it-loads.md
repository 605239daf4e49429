# A module that crashed as it loaded ended its node

Found by a model that listed the manual's admitted limits.

**How it showed.** A node restarted itself after a federate's crash, while a new build with a failing static constructor lay in its files. It died, where it keeps its earlier code for any other bad file. If the constructor called `exit(0)`, the node ended as if all were well.

**Cause.** No trap was set until the modules had loaded, and none covered a later load.

**Fix.** A crash or `exit` on a thread that is loading a module notes the file in the legacy, and restarts the process. The next one refuses that file with an error, which each caller already handles. Kept and applied code is loaded the same way.

| Option, on paper | Why not |
|---|---|
| Jump out, as from a call | The loader stays locked, with half a library on its lists. |
| Load it in a child first | Every constructor would run twice at every start, and a fork of a running node has only one thread. |

**Tests.** Without the fix, `EditedFiles.AModuleThatExitsAsItLoads...` failed, and `...CrashesAsItLoads...`, which takes 0.6 s, was still waiting after 12 s. No test loads such code by `apply`.

**Cost.** One more restart, with no handover, and no core dump. `tagwarden check` still crashes on such a module, for a debugger.

**Left.** A module that hangs as it loads, or whose own thread crashes before the node has loaded them all.
