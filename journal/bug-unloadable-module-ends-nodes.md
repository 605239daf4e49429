# After a refusal at the stop, no node could load the earlier module

**Found by** a model testing [the fix for late moves](bug-late-move-gets-price-of-change.md) from outside, as `unloadable-module-ends-nodes`.

A release removed a data file that the running Python had read, and `apply --stop` was refused only at the stop. Every node then fell back on its copy of the earlier module, which failed for lack of that file, and exited.

**Cause.** The data of a module with a sink is each host's own, so kept code read today's files. The node had copies, but used them only beside newer code.

**Fix.** If kept code fails to load, and files that it read on this node are gone, it is run once more with the copies of those. A file that is still there is read as it is now, so an edited key takes effect, and code that can do without a removed file does so.

**Test.** `deployments.the_earlier_plan_starts_again_though_a_file_that_it_read_is_gone`.

**Cost.** A node that runs its copy of a module may go on with a key file that was deleted from its host.
