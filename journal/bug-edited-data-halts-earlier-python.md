# An edited data file halted the backlog of earlier Python

**Found by** a model that tested [a fix](bug-earlier-python-reads-todays-data.md) from outside, as `edited-table-halts-python-billing`. No release had it.

A version whose data had changed always ran private copies of its imports. Those are refused if a file uses `pickle` or `importlib`, or is imported only in a function. So billing waited with `LACKS THE CODE`, even if a table had only gained a row.

A version that is refused now shares its imports after all, if they are unchanged. Its own top level still reads the kept data. In `python/tests/backlog_test.py`, `test_a_longer_table_does_not_halt_files_that_cannot_be_kept_apart` and the test after it show that. `importlib.resources` meets the same rule as `pickle`, and was not run.

Running the private copies regardless was rejected: `pickle` would give them objects of the present version's classes, which compare unequal to their own.

**Cost.** The top level may run twice. A shared file has today's data, as it did before any data was kept, so a changed price in it gives a wrong bill instead of a halt. That was `shared-python-reads-todays-tariff`, and [remains only for a module with a sink](bug-earlier-python-reads-todays-data.md#the-third-fix-data-is-code).

A later attempt shared files only if none had read changed data, and gave private copies a `pickle` that mapped their classes' names. It brought the halt back for the rest of `importlib`, and [was undone](bug-earlier-python-reads-todays-data.md#a-second-fix-which-was-undone).
