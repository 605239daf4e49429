# `tail` and `stop` exited with 0 too soon

Found by models that tested the clients and the operator's tools. Closes `clients-tail-exits-0-on-an-abandoned-stop`, `record-tail-exits-0-with-a-gap` and `operator-stop-exits-0-with-node-running`.

**`tail`** exited with 0 and lacked 12 s of messages. Its leader's last word had been a bare flag, "that is all up to the stop", from a stop that was then given up. The flag is now the stop's tag, and is compared with the tag at which the nodes exit.
The stop's number is not needed: whichever stop it was, all up to that tag has come.

**`stop`** exited with 0 while a frozen node still ran, unless such nodes were a majority of some shard. It now exits with 2 if any may remain, and still says `stopped`, since the stop is in the decider's log.

The first fix still took any failed call, such as one with no route, for a node that had ended (`fix5-stop-exits-0-with-unreachable-node`). Now only a refusal counts, or a hang-up after the answer. So a host that is switched off means 2 as well.

**Tests.** `tests/clients/stop_test.cpp`.

**Cost.** A heartbeat to a subscriber of a stopped shard has 12 more bytes.
