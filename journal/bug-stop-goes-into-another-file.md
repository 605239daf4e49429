# A watchdog wrote its stop into another file

**Found by** a model testing the clients from outside (`clients-stop-goes-into-another-file`). A program closed its device's line and opened a file, which got the same number. At the lapse, the file's first bytes became STOP.

**Cause.** Only the retries, and the child process, checked what the number stood for.

**Fix.** No write goes to a descriptor that blocks, since a line never does. The lapse is logged as a failed write. Holding the line to its first identity was the other option, but programs reconnect by putting a new line under the old number.
For that reason a new non-blocking descriptor with that number still counts as the line.

**Test.** `test_no_write_goes_to_a_file_that_has_got_a_closed_lines_number` in python/tests/watchdog_test.py.
