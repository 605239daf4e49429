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

## The same in a node

The same model showed it for a sink at a node's SIGTERM, in 16 to 48% of exits (`clients-node-exit-drops-sinks-stop`). The sink was destroyed as soon as `fail_safe` had returned.

Only the user's code knows which socket leads to the device. So a node with devices now waits, for up to 500 ms, until each TCP socket of its process has once had nothing under way. A C++ client that ends by a signal does the same.
The fail-safe process waits only for sockets that have unread input, since a wait for each device's acknowledgement would hold up the next. Letting that process stop every device once more was the other option, but it opens each device anew at every exit.

`test_a_node_that_exits_keeps_a_line_until_its_stop_has_arrived` in python/tests/sink_test.py shows the node's case. The C++ client's and the fail-safe process's waits have no test of their own.

**What stays.** A C++ program that ends by itself closes its own sockets, and the manual says so. The hurried stop of a node that is stuck does not wait, since it must not allocate. Nobody has shown a loss there.
