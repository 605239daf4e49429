# The fail-safe process loaded the modules only after its node had died

**Found by** a model testing devices from outside: `bridge-slow-import-leaves-device-running` and `bridge-new-files-leave-device-running`.

**How it showed.** A killed node's drive ran on if an import took over 5 s, or if a new release had replaced a data file or a plug-in.

**Cause.** The process loaded all of the node's modules at the last moment, from whatever files were there by then, within the time limit of one call.

| Option | Verdict |
|---|---|
| Give loading 60 s | Needed, but the device runs on meanwhile, and the files still differ. |
| Keep a copy of the data files too | Nothing tells which files a module reads. |
| Fork the node once it has loaded | A module's threads, and Python's own, do not outlive a fork. |
| A child for each module with devices loads it at the start, and waits | Taken. |

The child makes the first calls itself. What it leaves running goes to fresh children as before, so a module that takes a lock as it loads still gets its stop. The node does not wait for the child, since that would double a slow start while its devices have no watchdog.

I guessed that loading early would cover imports by a computed name. It did not, since a load reads ahead only what import statements name. So the child reads the Python files of the module's folders too.
The child first waited on a semaphore. An existing test then failed, since a thread that its module starts as it loads took events that were meant for the node's. So the child pauses by SIGSTOP.
A child that has a socket or a device open after loading exits and says why: months later its write could vanish in a dead connection, and count as a stop.
Loading early would also have made `open` refuse a package that was upgraded since. The whole process is exempt from that rule.

**Tests.** `python/tests/last_calls_test.py`. Four cases left the drive running before the fix.

| Elsewhere | Result |
|---|---|
| Another module is slow, or no longer loads | It cost all devices their stop. Each module now has its own child. |
| The node's folder and the release are gone | The drive ran on. Fixed. |

**Cost.** A module with devices is loaded twice on its node, with its memory and whatever its top level does.

**What is left.** A data file that `open` itself reads is the new release's. So are the files of a child that starts late: one whose module cannot wait, one that replaces a killed child, or one that follows another sink's crash.
