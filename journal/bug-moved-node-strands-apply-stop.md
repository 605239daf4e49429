# `apply --stop` dialled a node's old address

**Found by** a model that followed the runbooks (`operator-moved-node-strands-apply-stop`). A node was given another address, as the manual says. At the next `apply --stop` the others dialled the old one. If that node combined, no shard was led until the hosts' files were edited.

**Cause.** During a change a node replaced the order's addresses by those of its host's cluster file, so that an operator can move a node in the middle of one. But other hosts' files are not edited when a node moves.

**Fix.** Neither can be known to be the newer. It tries the order's address first, and the two by turns after a failure.

**The first fix was half of one.** A model testing it showed that the next generation dialled the old address for good (`tedge-moved-node-is-forgotten-after-change`). The new plan had the new address, so the node saw nothing to state, and the other hosts' files won over the plan.
The first test had shown just that with an old file at the operator, and was wrongly changed to give the operator the new one. It has the old file again. A new folder now takes over each stated address that its plan agrees with, and the former ones with it.

**Test.** `test_a_node_is_found_at_a_new_address_that_the_other_hosts_files_lack` in python/tests/apply_stop_test.py.
