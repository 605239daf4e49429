# Earlier Python billed a backlog by today's tariff file

What this entry leaves open was closed in 0.5.0 by [Python in child processes](python-children.md), which replaced all that it describes.

**Found by** a model that tried the manual's limits from outside, as `earlier-python-bills-todays-tariff`.

An earlier version's top level runs again in the new process, and only its Python files were kept. So old code billed with new data.

A node now keeps what the top level read in the module's folder at its last start with that code, and `open` leads the earlier version to those copies. `deployments.earlier_python_keeps_the_tariff_that_it_read` shows it, with the read in a file that both versions share.

| Option | Verdict |
|---|---|
| Make data part of the code's name | Hosts may rightly differ in it, and would then never agree on their code. |
| Keep digests, and wait with `LACKS THE CODE` | A restart nearly always has a small backlog, so any edit of a settings file would halt billing. |
| Send the copies along with the code | They may hold a host's secrets, which would reach backups and black boxes. |

**Cost.** The data folder holds those files, up to 64 MiB each. A version whose data has changed no longer shares its imports with the present one, [unless it has to](bug-edited-data-halts-earlier-python.md).

**Left.** Files that are read outside the folder, by a handler or by C code, and installed packages, are taken as they are now. Models testing from outside found several ways into two known issues.

- Data that changes without the code reprices a backlog, since it makes no new version (`earlier-python-bills-todays-tariff`). That also causes `handler-import-reads-todays-data`, `added-or-removed-data-file-reprices` and `passing-exception-reprices-by-todays-data`.
- A node has no data of a version that it never started with, as on a new disk (`new-disk-bills-by-todays-data`) or after a live `apply` (`restart-bills-backlog-by-todays-data`). If that version cannot read today's data, its backlog stands (`applied-code-loads-only-with-todays-data`).

## A second fix, which was undone

In 71be362d, a node kept each earlier set of data with the time at which it ended, for applied code too. Before a step, the leader moved a federate that a `complete` one can see to the code as loaded with that tag's set. A release after an exception gave today's data, since bad data would otherwise fail a backlog for good. The log recorded none of this.

That passed the tests of three known issues. A model testing it from outside then found four cases that had been right before.

| Find | What happened | Cause, from reading the code |
|---|---|---|
| `restart-brings-back-faulty-data` | After a fix, a release and a restart, the rest of the backlog was billed by the faulty data. | Only the leader's memory knew that the release had ended the earlier data. |
| `apply-to-backlog-keeps-earlier-data` | `--apply-to-backlog` succeeded, but the backlog kept a corrected typo. | The choice of data went by time alone. |
| `restart-bills-applied-code-by-older-data` | After a restart, applied code billed by the data from before its `apply`. | The module and a shared import had read two contents of one file, and a set holds one. |
| `edited-data-quarantines-after-power-cut` | A federate with a timer was quarantined though no move waited. | Missed ticks counted as a backlog, whose data could not be loaded. |

The first two need new records in the log, in checkpoints and across a change, so no small repair was sure. They also overrule an operator's correction silently, which is no better than the old bug. So all that concerned data files was undone, with its six tests, and the three known issues are back.

**What it taught.** Which data a tag gets is a decision like which code it gets. It belongs in the log beside the spans of code, where a release, `--apply-to-backlog`, a restart and a new disk all see it. A set must also cover folder listings, absent files and files that a handler imports, which the attempt missed.

## The third fix: data is code

What a module with no sink reads as it loads now counts in its name, and is stored and sent with its files. So the log's spans of code say which data a tag gets, and nothing new is logged. The first table's objections, that hosts differ and that files hold secrets, are about sinks: a federate must give the same results on every host. A module with a sink therefore stays as it was.

That closes `earlier-python-bills-todays-tariff`, `shared-python-reads-todays-tariff`, `rollback-with-backlog-mixes-tariffs`, `new-disk-bills-by-todays-data`, `restart-bills-backlog-by-todays-data`, `added-or-removed-data-file-reprices` and `applied-code-loads-only-with-todays-data`. The scripts of the four finds above pass. So does `passing-exception-reprices-by-todays-data`, which became a matter of which code a release gives a backlog.

| Question | Answer, and what was turned down |
|---|---|
| What does earlier code see in a listing? | Today's files and its own. If it reads any other, it runs again with that one hidden. Hashing listings would let a stray file part the hosts. Hiding all other files would hide flags, and databases that C code opens. |
| What if it had found no file at all? | An empty mark in its code says that it looked. Otherwise it could not be told from code of 0.3.0, which needs today's files. |
| What if a host's data is edited beside a module that `apply` has replaced? | With a wholly new name that would be new code, and the old program would silently return. So data changes only half of the name, and `is_replaced` compares the other half. |
| What if imports must be shared? | Only if they have not read the data that differs. Otherwise the backlog waits with `LACKS THE CODE`. The undone attempt's `pickle` for private copies is back, so that this is rare. |
| What of a backlog from 0.3.0? | A change or restore takes its name for the same code, and the first start keeps the present data for it. |

**Tests.** Eight new ones in `python/tests/backlog_test.py`, from `test_an_edited_data_file` on, and the first two in `tests/apply/data_files_test.py` failed before. The others there guard the rule for replaced modules. The upgrade, a restore and a change were tried by script against release 0.3.0, and have no test.

**Cost.** An edit of such a file is a deployment. Earlier code runs beside the new, a replaced disk may lack it, and a change or restore with a backlog asks for consent. The files must be the same on each host, and they reach backups and black boxes. A top level may run once more for each added file.

**Left.** A module with a sink has all the old faults (`module-with-sink-bills-by-todays-data`), since nothing tells its tariff from its key. Counting both would send one host's keys and addresses to the others, and refusing such modules would stop programs that bill nothing. What a handler reads or imports is not known when the code is named (`handler-reads-todays-data`).

## What the third fix broke

A model testing it from outside found five regressions, four of them silent wrong bills, and several holes. They were mended by their causes, and nothing that is stored has changed.

| How it showed | Cause | Fix |
|---|---|---|
| After an `apply` from another folder, nodes hid a file that the module reads by its full path, and billed 5 for 105. | That path lay outside the folder where the code was named, so the file passed for one that came later. | Before it hides a file, the top level runs once with a second slash before each `__file__`. Only files that are read by paths with that slash are hidden. |
| A new customer's folder halted a backlog, and ended nodes in an `apply --stop`. | Its file was hidden, but the folder was still listed. | If the top level then fails or misses its own files, the folder is hidden too. Hiding it at once would also hide folders that had been empty. |
| A sink got the operator's settings, or a ledger the host's tariff, whichever was loaded second. | Both shared one run of the file that reads them. | That file runs again for a module that should see other data (`_sharing.py`). The module whose handlers import it keeps its place in `sys.modules`. If both do, the load is refused, and with it the stop. |
| Earlier code wrote its cache over the host's. | Only reads were led elsewhere. | A file that it seeks and then overwrites or replaces goes to memory. |
| New moves got the earlier tariff through a shared file. | The earlier top level had handed it over, and only reading was checked. | With other data, versions share files only if the module uses them nowhere but in reactions. Otherwise the backlog waits. |
| An edit repriced a backlog from 0.3.0. | `has_same_files` ignored the data that had been lent to it. | It compares that too. |
| A tariff in a tar file repriced a backlog. | `tarfile` keeps the `open` that it first finds, which belonged to the first view. | Each stand-in asks the view of the moment. |
| `replay` could not load code that lists its folder. | That folder does not exist in a replay. | The kept data stands for it. |

Recording which outside files a load had read was turned down for the first row. The operator's machine may lack them, and the name of the code would depend on the host.

**Tests.** In `python/tests/backlog_test.py`, those of an added folder, a cache, handed data, a kept `open` and a replay. The last five in `tests/apply/data_files_test.py`, and `src/common/module/source_test.cpp`.

**Cost.** A top level runs once more whenever files are to be hidden. A backlog waits in more cases in which files cannot be kept apart. A file that is added, and reached by a fixed path, reprices a backlog as it did in 0.3.0 (`file-added-at-fixed-path-reprices`).

**Left.** Both versions share installed packages and the environment, so a tariff that a top level puts there is the one of whichever ran last (`package-keeps-earlier-tariff`). That was always so after an edit of code, and is now so after one of data. Refusing every top level that calls a package would halt nearly all backlogs. A top level that cannot run twice halts its backlog (`edited-data-runs-top-level-twice`), and ends the nodes in an `apply --stop`, which loads the host's module before the kept one (`stop-loads-module-twice`, as in 0.3.0). A module that gets a tariff from another's cache never reads the file (`cached-helper-keeps-old-tariff`). Counting all that a shared function has read for others would make keys part of its code. No fix was built for these four.
