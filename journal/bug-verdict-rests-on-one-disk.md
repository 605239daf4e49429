# The verdict of `apply --stop` rested on one disk

**Found by** a model that checked clients' records under faults: `power-cut-splits-apply-stop` and `lost-combiner-strands-apply-stop`.

| How it showed | Cause | Fix |
|---|---|---|
| The combining node lost power, decided again, and refused a change that the others had made. | It served the verdict between the rename and the sync of its name. | A node syncs the folder before it serves any file of a change. That covers exports, `apply`'s own reading, and a process that was killed before its sync. |
| A node that had been down waited for ever, since the combiner's disk had been replaced. | Only that disk had the verdict and the parts. | The first three nodes keep them all, and are asked in turn. Any further node installs only once a second of them has everything. |

So if the combiner is lost, either another disk can finish the change, or no node that is left has made it, and it can be cancelled.
To have every node keep every part would move data by the square of their number. To take a peer's new generation for the verdict would give the late node no part.

**Tests.** `test_no_node_acts_on_a_verdict_that_a_power_cut_could_take_back` in `tests/syncs` and `test_a_node_finishes_though_the_one_that_combined_is_gone` in `apply_stop_test.py`. Both failed before.

**Cost.** Two more nodes fetch and store all parts while the federation stands, and keep them until the next change. With more than three nodes, the rest wait if both of those are down. No format changes.
