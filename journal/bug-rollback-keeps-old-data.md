# Python that was rolled back billed new moves by its old data

**Found by** a model that tested [a fix](bug-earlier-python-reads-todays-data.md) from outside, as `rollback-bills-by-old-data-file`. No release had it.

When `apply` brought a version back, the node deleted that version's kept data. But the process had loaded it with that data already, and went on so until a restart.

A node now loads such a version again when it takes the code. `test_code_that_is_applied_again_reads_todays_data` in `python/tests/backlog_test.py` shows it. Refusing the apply was the other option, but a rollback is ordinary use.

**Cost.** The top level runs once more, and the first load stays in memory.

**Left.** A version has one set of data at a time. If its backlog still waits at the rollback, that gets today's data too, as it did before any data was kept. That was `rollback-with-backlog-mixes-tariffs`, and [remains only for a module with a sink](bug-earlier-python-reads-todays-data.md#the-third-fix-data-is-code).

Keeping several sets for a version [was tried and undone](bug-earlier-python-reads-todays-data.md#a-second-fix-which-was-undone).
