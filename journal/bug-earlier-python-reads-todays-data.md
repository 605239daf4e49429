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

**Left.** Data that is edited without the code still reprices a backlog, which remains a known issue. So does data of a version that the node never started with, as after a live `apply` or on a new disk. Files that are read outside the folder, by a handler or by C code, and installed packages, are taken as they are now.
