# `apply` waited out its timeout for what could not come

**Found by** models testing `apply` from outside: `quarantine-holds-apply-stop` and `apply-waits-for-frozen-node`.

| It waited for | Cause | Fix |
|---|---|---|
| A quarantined federate with work due, while every brake stood | A shard was at rest only if each due event waited without limit for an input. | A wait for a release has no limit either. The find now takes 3 s, not 20. A plain `stop` uses the same census. |
| A node that had just frozen | A silent node was passed over only if the other nodes' answers showed its place vacant, and they had answered before it was. | A node that says nothing at all for 10 s is passed over too. That also covers one with no copy, and shards of two copies. |

**Tests.** `test_a_quarantined_federate_with_work_due_does_not_hold_the_stop` and `test_a_node_that_has_just_frozen_is_not_awaited_for_the_whole_timeout` in `apply_stop_test.py` give a timeout of an hour. Neither ended before.

**Cost.** `apply` takes a node that is paused for over 10 s to be down, whatever its timeout.
