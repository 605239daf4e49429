# A last stop was thrown away with its TCP line

**Found by** a model testing the clients from outside (`clients-last-stop-dies-with-tcp-line`). A Python client ended with a status report of its device unread. In 13 to 43% of such ends, the device's last word was GO.

**Cause.** A write counted as made once the socket had taken it. Nagle's algorithm held it behind the last command, and the socket was then closed. Linux answers the closing of a socket that has unread input with a reset, and drops what it has not yet sent.

**Fix.** The process that makes the last write keeps a TCP line until the other end has acknowledged all of it, or is gone. A watchdog that closes leaves such a process behind if bytes are under way.

| Option | Why not |
|---|---|
| `TCP_NODELAY` | It hides the bug on loopback. A lost packet, or one behind a backlog, is still dropped. |
| Read the input away before closing. | More can come, and the program or its parent may still want it. |

**Test.** `test_a_last_write_that_tcp_still_holds_arrives...` in python/tests/watchdog_test.py, for a kill, a signal and an exit. All three fail without the fix.

**Cost.** Closing a watchdog with a TCP line mostly starts a short-lived process. If the device is unreachable, that lasts until TCP gives up.
