# A refusal at the stop ended every node

**Found by** a model testing the clients from outside.

**How it showed.** The operator edited the file that the nodes were started with, and `apply --stop` met an obstacle only at the stop. Each node then exited with "no longer fits the stored federation", and `apply` waited two minutes for a verdict.

**Cause.** The start after a change counted as one that an operator had asked for, whatever the verdict. Such a start refuses files that do not fit.

**Fix.** After a refusal the node restarts in place, as after a federate's crash, and hands down what it was last started with. It falls back on that if its files are refused. That is so under `up` too, whose fresh processes would have nothing to fall back on.

**Test.** `test_a_refusal_at_the_stop_starts_the_earlier_plan_though_the_file_is_edited` in python/tests/crossing_test.py.

**Cost.** None is known. `apply` still does not foresee the refusal that a halted copy causes.

## A node that was killed meanwhile

**Found by** a model testing the operator's tools from outside. A node was killed once it had stopped for the change. Started again, it learned of the refusal and then refused its edited file, so no shard was led.

**Cause.** What it had been started with was handed down only in memory.

**Fix.** The folder's file `changing` has that too. The node's own address is taken from today's cluster file, since an operator has started it.

**Test.** `test_a_node_that_is_killed_in_a_refused_change_starts_the_earlier_plan` in tests/apply/deployments_test.py.

**Cost.** One more field in format 5. Once a node has finished with the change, a start by hand refuses the edited file, as always.
