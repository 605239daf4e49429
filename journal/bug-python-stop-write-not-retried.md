# The Python watchdog gave its write up at a passing error

**Found by** a model testing the clients from outside: `clients6-python-fail-safe-write-is-not-retried`.

A controller's link was down for half a second, so its commands lapsed and its `write` of STOP failed. The link came back, and the device ran on.

**Cause.** The write was repeated only for `EAGAIN`. But whatever stops the commands is likely to fail the write too, with `ENETUNREACH`, with `ENOBUFS` on a full CAN bus, or with an error that an earlier packet left on the socket.

**Fix.** It is repeated every 5 ms for any error but `EBADF`. The number of a closed descriptor may soon be another file's, and that must not get the bytes.

**Cost.** The device's commands are stale until the write has succeeded, as they already were for a full line.

**Left.** A datagram that is sent and then lost is not sent again. The watchdog cannot see that.

**Test.** `test_a_write_that_fails_is_tried_again` in `python/tests/watchdog_test.py`, which fails without the fix.
