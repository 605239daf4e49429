# A halted copy still counted after it had moved

**Found by** a model testing the copies from outside: `copies5-moved-halted-copy-ends-node`. One of a node's three logs failed and moved to a spare. When a second failed, the node exited, though its pinned shard was sound.

**Cause.** A node exits once all its copies have halted. It kept the halted ones in a list of its own, from which nothing was ever removed. The halt also stayed in its exit code and in what it told systemd.

**Fix.** `Holdings`, which knows when a copy leaves, now keeps that list. The exit code and systemd's status line are derived from it.

**Test.** `test_a_copy_that_could_not_sync_is_forgotten_once_it_has_moved` in `tests/syncs` lets the syncs of one log fail on a real node, and ends the node after the move. It exited with 1 before the fix.

**Cost.** None.
