# Earlier Python billed a backlog by today's tariff file

**Found by** a model that tried the manual's limits from outside, as `earlier-python-bills-todays-tariff`.

An earlier version's top level runs again in the new process, and only its Python files were kept. So old code billed with new data.

A node now keeps what the top level read in the module's folder at its last start with that code, and `open` leads the earlier version to those copies. `deployments.earlier_python_keeps_the_tariff_that_it_read` shows it, with the read in a file that both versions share.

| Option | Verdict |
|---|---|
| Make data part of the code's name | Hosts may rightly differ in it, and would then never agree on their code. |
| Keep digests, and wait with `LACKS THE CODE` | A restart nearly always has a small backlog, so any edit of a settings file would halt billing. |
| Send the copies along with the code | They may hold a host's secrets, which would reach backups and black boxes. |

**Cost.** The data folder holds those files, up to 64 MiB each. A version whose data has changed no longer shares its imports with the present one, [unless it has to](bug-edited-data-halts-earlier-python.md).

**A second fix.** A version had one set of data, so an edit without new code still repriced a backlog, and so did a restart after a live `apply`, which a model testing from outside found. A node now keeps each earlier set with the time at which it ended, for applied code too. Before a step, the leader moves a federate that a `complete` one can see to the code as it was loaded with that tag's set. Python's steps are never made again by another node, so the log needs no record of it. The tests are `test_a_data_file_that_is_edited_alone` and the five after it in `python/tests/backlog_test.py`.

Bad data would then fail a backlog for good, so a release after an exception gives today's. A wrapper around the instance was rejected because it cannot know of a release.

**Its cost.** After such an edit the top level runs once more, on the worker's thread. If that fails, billing is quarantined until a release, where it used to go on at the new price. Format 5 gains two kinds of folder.

**Left.** The times are each node's own. A new disk has no earlier data, and a node that was down dates an edit from its return (`new-disk-bills-by-todays-data`). Mending that takes the first or the last option above. Files that are read outside the folder, by a handler or by C code, and installed packages, are taken as they are now.
