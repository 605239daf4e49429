# An edited data file halted the backlog of earlier Python

**Found by** a model that tested [a fix](bug-earlier-python-reads-todays-data.md) from outside, as `edited-table-halts-python-billing`. No release had it.

A version whose data had changed always ran private copies of its imports. Those are refused if a file uses `pickle` or `importlib`, or is imported only in a function. So billing waited with `LACKS THE CODE`, even if a table had only gained a row.

A version that is refused now shares its imports after all, if they are unchanged. Its own top level still reads the kept data. In `python/tests/backlog_test.py`, `test_a_longer_table_does_not_halt_files_that_cannot_be_kept_apart` and the test after it show that. `importlib.resources` meets the same rule as `pickle`, and was not run.

Running the private copies regardless was rejected: `pickle` would give them objects of the present version's classes, which compare unequal to their own.

**A second fix.** A shared file had today's data, so a changed price in it gave a wrong bill (`shared-python-reads-todays-tariff`). Files are now shared only if none of them has read changed data. To keep that from bringing the halt back, private copies whose code is unchanged get a `pickle` that maps their classes' names, may use `importlib.resources`, and share files that only a handler imports. `test_a_file_that_pickles_keeps_its_data_and_its_classes` and `test_a_package_keeps_its_resources` show it.

**Cost.** The top level may run twice. If an imported file reads changed data, and any file is an extension or uses `sys.modules`, `runpy`, `pkgutil` or the rest of `importlib`, the backlog again waits for an operator. Nothing can tell a longer table from another price.
