# A release ran the code that had crashed as it started, and not its fix

Closes `mended-code-never-released`. Found by a model testing [another fix](bug-new-code-crashes-as-it-starts.md) from outside.

**How it showed.** Code aborted in `initial()` after a clean stop. It was mended and deployed, and each `release` failed.

**Causes.** A replay starts the code that the snapshot names, also if that has no step to make. Only a failure to save or load kept it from that, and only if the quarantine's reason said so.
A verdict that a process handed down had lost those words, so a crash in `load` on an only copy met the same fate.

## Fix

- A verdict is handed down with its occasion, a start or a load.
- Code that has failed to start a federate is *put off*: a replay parks the federate, and tries that code only for a step. With no such step, the mended code gets the snapshot.
- Such a quarantine calls for a round of snapshots at once. Otherwise a start by hand in the next seconds met the snapshot before the quarantine, and each node crashed once more.

| Option | Verdict |
|---|---|
| Write the code off, as for `load` | After a passing failure, other code would make logged steps again, and a difference in its state alone is not seen. |
| Start all earlier code only for a step | After a clean stop a new leader would start every federate in one go, and miss its heartbeats. |

**Tests.** The cases `abort_in_start`, `block_in_start` and `segfault_in_load` in tests/containment. The last again recovers by a plain `release`, now with the trigger left in place.
The first and the last failed without the fix, and all three without the round.

**Cost.** One more round of snapshots after such a quarantine.

**Left.** If steps are logged after the snapshot, as after a kill, only that code may make them. If it cannot start, that still takes `--stand-in-for`, as when it throws.
