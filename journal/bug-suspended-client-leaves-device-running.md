# A suspended Python client's device ran on

**Found by** a model testing the clients from outside (`clients-ctrl-z-leaves-device-running`). Five seconds after Ctrl-Z, with a deadline of 0.5 s, the device's last word was GO.

**Cause.** The watchdog's threads stop with the process, and its child waited only for the process's end.

**Fix.** The child looks at the program's state every 10 ms. Once that has been suspended for a device's period and deadline, the lapse is certain, and it makes the write. It may thus be up to that long late.
It repeats the write for as long as the suspension lasts. With a single write, a model showed that a program which ran for 3 ms between two looks left GO as the last word in 8 of 12 tries (`tedge-brief-resume-leaves-device-running`).

| Option | Why not |
|---|---|
| Handle SIGTSTP. | SIGSTOP and a debugger cannot be handled. |
| A heartbeat in shared memory. | A thread that is merely starved would stop a device that is getting its commands. |

**Test.** `test_the_write_is_made_while_the_program_is_suspended` in python/tests/watchdog_test.py.

**What stays.** C++ fail-safes and `on_lapse` are the program's own code, and cannot run. So a device now needs [a `write` or a `command`](bug-ended-client-leaves-device-running.md#a-fail-safe-that-is-code).

**Cost.** A hundred small reads a second, and one descriptor, for each watchdog with a `write`.
