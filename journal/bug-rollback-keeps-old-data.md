# Python that was rolled back billed new moves by its old data

**Found by** a model that tested [a fix](bug-earlier-python-reads-todays-data.md) from outside, as `rollback-bills-by-old-data-file`. No release had it.

When `apply` brought a version back, the node deleted that version's kept data. But the process had loaded it with that data already, and went on so until a restart.

A node now loads such a version again when it takes the code. `test_code_that_is_applied_again_reads_todays_data` in `python/tests/backlog_test.py` shows it. Refusing the apply was the other option, but a rollback is ordinary use.

**Cost.** The top level runs once more, and the first load stays in memory.

A backlog that still waited at the rollback got today's data too (`rollback-with-backlog-mixes-tariffs`), until a version [kept its earlier sets](bug-earlier-python-reads-todays-data.md). `test_a_rollback_leaves_its_backlog_the_earlier_data` shows that.
