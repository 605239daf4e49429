# An edit of a budget gave a backlog the later tariff

**Found by** a model that checked a record of clients' requests: `record7-budget-edit-drops-carried-common-tag`.

**How it showed.** A tariff was applied while billing was behind, and a stop carried its common tag over. A live edit of a budget then billed the earlier moves at the new price.

**Cause.** After a change only the shard knows those tags. The edit altered the ledger's latest start, and the record that carries that also said that its present params hold at once.

**Fix.** A record whose params no edit has touched now gives them from `forever`, which leaves every earlier span alone. An edit of a maxwait takes the same path.

**Test.** `test_carried_common_tags_outlast_an_edit_of_a_budget` in `tests/apply/deployments_test.py`. It costs nothing.
