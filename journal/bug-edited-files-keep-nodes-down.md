# A quarantine became an outage while the files were being edited

**Found by** a model testing the operator's tools from outside. Closes `operator-edited-files-turn-quarantine-into-outage`.
The file had been edited for a later change when a federate hung. Each node that ran it restarted itself, refused the file, and stayed down.

**Cause.** A restart that nobody asked for was a start like any other.

| Option | Verdict |
|---|---|
| Such a restart never reads the files | An operator's `restart` that crosses it would see a new process, and take the old code for deployed. Every quarantine would also go by the rarer path. |
| Replace the process once more after a refusal | A SIGTERM that came meanwhile would be lost. |
| Read the files, and fall back within the process | Taken. Two versions of a module in one process are supported already. |

**Fix.** Each process leaves the next its cluster, its time limits and its modules' names and paths, in a second file in memory. A request for a restart voids that.
A module whose files are unchanged is loaded from them, since a library may look for others beside itself. Otherwise it comes from `code/`, where modules with only sinks and drivers are now kept too, if there is room.
The node also keeps its own address, which may have been edited for a move.

**Cost.** The disk space of those copies, and one descriptor.

**Left.** Broken key files still keep such a node down: it should not run on keys that it cannot check. So does an edited module that crashes as it is loaded.

**Tests.** `EditedFiles.*`, each seen to fail without the fix.
