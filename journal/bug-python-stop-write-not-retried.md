# The Python watchdog gave its write up at a passing error

**Found by** a model testing the clients from outside: `clients6-python-fail-safe-write-is-not-retried`.

A controller's link was down for half a second, so its commands lapsed and its `write` of STOP failed. The link came back, and the device ran on.

**Cause.** The write was repeated only for `EAGAIN`. But whatever stops the commands is likely to fail the write too, with `ENETUNREACH`, with `ENOBUFS` on a full CAN bus, or with an error that an earlier packet left on the socket.

**Fix.** It is repeated every 5 ms until either end closes the line.

**The first fix was wrong twice**, as a model testing it showed with `fix6-dead-line-stops-gateways-other-devices`. It waited for `EBADF` to learn of a close, but the number is another file's within microseconds, and a gateway's journal got the STOP. Each try now compares the file's inode first.
A close and an open between that look and the write could still do it, as they could at any lapse. It also held the gateway's next command for a second, which stopped a sound device. Commands no longer wait for a write that fails.
`test_a_write_that_keeps_failing...` shows the first.

**Cost.** The device's commands are stale until the write has succeeded, as they already were for a full line.

**Left.** A datagram that is sent and then lost is not sent again. The watchdog cannot see that.

**Test.** `test_a_write_that_fails_is_tried_again` in `python/tests/watchdog_test.py`, which fails without the fix.
