# The bridge was ready too soon, and kept its first password

**Found by** a model that tried other MQTT clients' reported faults: `field-bridge-ready-without-broker` and `field-rotated-password-locks-bridge-out`.

| How it showed | Cause | Fix |
|---|---|---|
| It said that it was ready, with a broker that takes only QoS 0, and sent no event. | It looked at the broker's terms only at its first event. | A route of events looks as it connects. |
| After a rotation it tried the old password for ever. | It read the file once. | It reads the file for each connection, and uses the first password if it cannot. |

**Tests.** Two cases of `tests/mqtt/event_routes_test.py`, which failed before.

**Cost.** None.

## A piped password was sent empty

A model that tested the fix found `fix6-piped-password-is-sent-empty`. The second read of `/dev/stdin` gave nothing, and that of a named pipe never returned.
The bridge now reads only a regular file again, and uses the first password if the file has become empty. Two more cases of the same test show it, and both failed before.
