# A node died of what was round it

Models testing the reports and the guards from outside found four causes, none of which needs a fault. A model testing the fixes to stops found the fifth.
Closes `reports-helper-process-keeps-node-port`, `reports-sink-changes-folder-kills-node`, `reports-closed-output-quarantines-at-restart`, `guards-broken-key-files-taken-up` and `stop-exits-0-and-drops-printed`.
None of the fixes costs time that can be measured. Each test below was seen to fail without its fix.

## A program that a sink starts kept the node's ports

Asio opens and accepts sockets without close-on-exec. A horn that a sink started with `system` held the listener, so the restarted node could not listen.

| Option | Verdict |
|---|---|
| `fcntl` after each open, as the web server did | A sink may start its program in between. `async_connect` also opens a new socket for each address that it tries, where no code of ours runs. |
| Open each socket by hand, and give it to Asio | Five places, with `async_accept` and `async_connect` written anew. The next socket would be forgotten. |
| `pthread_atfork` | `system` and `popen` use `posix_spawn`, which runs no such handler. |
| The linker wraps `socket` and `accept` in the program | Taken: one place, and no gap. The web server's two calls are gone. It cannot serve the client library, which is linked into users' programs. |

Test: `Surroundings.AProgramThatASinkStartsInheritsNoSocket`. It first failed with the fix too, for the sockets that the node had inherited from the test.

## So did a worker that it forks

Closes `forked-worker-keeps-node-down`, found by a model testing that fix. A child that runs no other program kept the sockets and the folder's lock.
It also kept the handler of SIGTERM, which writes to a pipe that the node reads: ending the worker made the node retire.

A handler for `fork` now puts /dev/null in place of the node's sockets, lock and status pipe, and resets SIGINT and SIGTERM. Closing every descriptor would take away the user's own pipes.
A table of ours would need a lock round each `socket`, and a wrapper for `close`. So the descriptor itself is marked, with `F_SETSIG`, which does nothing without `O_ASYNC`.

**Cost.** One system call for each socket, and in a forked child one for each descriptor. The child still holds the log files that were open, so their space is freed only when it ends.

Tests: `Surroundings.AWorkerThatASinkForksKeepsNeitherPortNorFolder`, `Surroundings.ASignalThatEndsAForkedWorkerSparesTheNode`.

## A sink's `chdir` took the data folder away

Paths were kept as typed. They are now made absolute before any module is loaded, and a node returns to its first folder before it replaces itself, since it passes on its own arguments.
Holding each log's folder open would have left out the keys, the kept code and the federation file. A working folder for each thread (`unshare`) does not help: a sink runs on a thread that opens files.

Test: `Surroundings.ASinkMayChangeTheWorkingFolder`.

## Then a rename above the data ended the node

Closes `renamed-folder-kills-node`, found by a model testing that fix. The absolute paths went stale.
A node now holds `--data` open, and also its first working folder if its keys were given relative to that. Each use of a path asks where that folder is now.

| Option | Why not |
|---|---|
| Paths through `/proc/self/fd` | Operators would read them in messages. |
| Hold each log's folder open | A log that was moved away would pass for present, and a reader would follow one that was set aside. |
| Follow keys that were given by their whole path | A withdrawal in a folder that was put in their place would be missed. |

**Cost.** Two `stat` calls whenever a file is opened, renamed or removed; none for a write or a sync.
**Left.** The next start, also one that the node makes itself, takes its arguments as typed, so a whole path must be right by then. `--measure` stops recording release times, with a warning.

Test: `Surroundings.AFolderAboveTheDataMayBeRenamed`.

## Closed output convicted a sound federate

With descriptors 1 and 2 closed, the file that carries verdicts over a restart got one of their numbers, and the log was read back as verdicts. `main` now fills each closed one with /dev/null.
A checksum on the records was proposed too. It would hide this one symptom, while the event loop's descriptors still took the prints.

The first form of this fix lost data. `tail --durable` with closed output wrote to /dev/null, and acknowledged it all (`closed-tail-acknowledges-unread`, found by a model testing the fix).
Now a closed input or output is filled with a descriptor that can be neither read nor written, and only `node` and `up` discard their output.

Tests: `Surroundings.ClosedOutputGoesNowhere`, `Surroundings.ATailWithClosedOutputAcknowledgesNothing`.

## Broken key files were taken up

OpenSSL's reader stops in silence at a block that is cut, so half a `trusted.pem` passed for the list before a rotation. A list must now end with a whole block.
A party's own new certificate now gets the check that a start makes, and the earlier one stays until it passes.

The finder proposed also refusing a list that lacks the node's own authority. That was not done: a whole list may be the withdrawal of a stolen authority, and a node that refused it would go on trusting the thief.
So a list that is cut exactly between two authorities still counts, as it is byte for byte a valid list.

Tests: `Trust.AListThatIsCutInsideABlockIsNotTakenUp`, `Trust.AWithdrawnCertificateOfItsOwnIsNotTakenUp`.

## An exit without a stuck driver dropped what sinks had printed

That way out used `_Exit` without flushing. It had exited with 1, until a fix to stops made it 0, since a driver that waits for a quiet device loses nothing. Both ways out now flush, and fail if nobody reads. A write that fails, as on a full disk, is still the sink's to notice (`exit-0-though-prints-fail`).

Test: `Surroundings.WhatSinksPrintedOutlastsAnExitWithoutADriver`, whose output ended in "be".

The thread sanitizer reported the finished workers that such an exit does not join, and `./dev` at first turned that report off. Any test can meet such an exit on a starved host, so it could not be off in a few tests alone.
Now the program's `_exit` makes the system call itself, and the report is on for every other exit. Races are written to files as they are found, so none is lost.
