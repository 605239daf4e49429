# A watchdog wrote its stop into another file

**Found by** a model testing the clients from outside (`clients-stop-goes-into-another-file`). A program closed its device's line and opened a file, which got the same number. At the lapse, the file's first bytes became STOP.

**Cause.** Only the retries, and the child process, checked what the number stood for.

**Fix.** No write goes to an ordinary file that blocks. The lapse is logged as a failed write. Holding the line to its first identity was the other option, but programs reconnect by putting a new line under the old number.
For that reason a new socket or pipe with that number still counts as the line.

**A wrong first fix** refused every descriptor that blocks. A model testing it showed that a program which hangs in a blocking `recv` on the device's own line then got no stop (`tedge-blocking-line-gets-no-stop`). `test_the_write_is_made_though_the_program_has_set_its_line_to_block` guards that.

**Test.** `test_no_write_goes_to_a_file_that_has_got_a_closed_lines_number` in python/tests/watchdog_test.py.
