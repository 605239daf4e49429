# The fail-safe process could not always load the modules after its node had died

**Found by** a model testing devices from outside: `bridge-slow-import-leaves-device-running` and `bridge-new-files-leave-device-running`.

**How it showed.** A killed node's drive ran on if an import took over 5 s, or if a new release had replaced a data file or a plug-in.

**Cause.** The process loaded the modules from whatever files were there by then, within the time limit of one call.

| Option | Verdict |
|---|---|
| Fork the node once it has loaded | A module's threads, and Python's own, do not outlive a fork. |
| A child for each module with devices loads it at the start, and waits | Built, and taken out again. |
| Keep the files from the start, and load after the node's end | Taken. |

**What failed.** The waiting child stopped a drive at once, but it ran a module's top level beside the live node. A thread that it started took the node's events, so it was made to pause. Then a model that tested the fix showed two cases that were worse than before. In `fix6-standby-takes-the-nodes-connection` a module connected as it loaded, and the child took the controller's only session with no fault at all. In `fix6-fail-safe-lacks-the-other-module` another module set the bus up. I had guessed that `check` and `apply` already rule such modules out, but those need not run on the device's host.

**Fix.** Loading has 60 s. As it starts, the process reads the files in the Python modules' folders, and holds the node's copy of the code open. It runs none of it. After the node's end it first tries today's files, as before. Any device that is left gets a second try, in which Python's imports and `open` see the earlier files, and a module that fails is left out.

**Tests.** `python/tests/last_calls_test.py`. Four cases left the drive running before the fix, and two guard against the waiting child's faults.

| Elsewhere | Result |
|---|---|
| Another module no longer loads | It cost all devices their stop. Fixed. |
| Another module is slow | It now delays their stop, where it used to prevent it. |
| The node's folder and the release are gone | The drive ran on. Fixed. |

**Cost.** The process holds up to 32 MiB of files: those of at most 4 MiB among the nearest 5,000 entries. The second try may come 5 s after the first.

**What is left.** A device runs on while its modules load, and for good if that hangs or takes over 60 s. Data files that C++ code reads are today's.

## The reading held up the watch

A model that tested the fix found `fix6-stalled-file-blinds-fail-safe`. One unrelated file was under a lease, and a killed node's drive ran on for 40 s, since the process read the files before it watched its node.

A child now walks and reads the Python modules' folders, and hands over each file as it goes. Nothing waits for it, and the second try uses the whole files that have come by then. That also covers a dead share, a module in `/` and a frozen node, which were not run. `O_NONBLOCK` would have covered only leases, and a thread would have made the later forks unsafe. The node's own copy of the code is still opened before the watch.

`test_an_unrelated_file_that_is_slow_to_open` failed before. Files that come after a stalled one are copied late, or never.
