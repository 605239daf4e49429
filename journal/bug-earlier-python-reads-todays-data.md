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
