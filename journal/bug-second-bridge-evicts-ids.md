# One bridge's messages made a port forget another's ids

**Found by** a model testing the clients from outside: `second-bridge-evicts-ids`. One bridge crashed, another saved 300 charges on the same port, and the first's last 256 were booked again.

**Cause.** A port had one list of ids, which each bridge pinned and counted as if it were its own.

**Fix.** It has a list for each bridge, by a hash of the session's name. That also covers a broken connection, and the counts of pinned ids. Another bridge's ids still count while they are among the port's last 256, so a device may resend through a second broker, and a retired bridge's list makes no repeat for long. The first bridge to save takes over the ids of format 4. A shard that has no more room forgets those of the port's quietest bridge first.

**Tests.** `test_another_bridges_messages...` in `tests/mqtt/odd_brokers_test.py` failed before. Two cases of `KnownIdsTest` cover checkpoints and the earlier format.

**Cost.** In format 5 a `SavedId` has 8 bytes more, and so has a relayed message on the wire. A checkpoint sorts each port's ids. A retired bridge's list stays until room is short.
