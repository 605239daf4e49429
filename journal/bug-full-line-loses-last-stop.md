# A Python client gave up its last stop after a second

**Found by** a model testing the clients from outside (`full-line-never-gets-last-stop`). A client was killed, or closed its watchdog, while its line was full. The device read again 2 s later, and the last that it heard was GO.

**Cause.** The `tw-fail-safe` process made 200 tries, 5 ms apart. Closing tried for a second, and then killed that process without a word.

**Fix.** The process tries until it has written, the line is closed or gone, or the error is one that only the program could mend, such as a socket with no peer.
Closing still returns after a second, and leaves the unwritten bytes to a new such process. A close during a command no longer starts that second until the command has ended.

**Not taken.** A `close` that waits for ever would hang a program whose device is dead. The existing child cannot take over, since it does not know which bytes are written already.

**Cost.** The line stays open, with its port or lock, until the stop is written. A successor that shares the line may see one late stop among its commands.

**Tests.** `test_the_last_write_waits_for_room_however_long_after_the_end` failed before, for both ends. `test_a_last_write_that_can_never_succeed_keeps_no_port` guards the limit.
