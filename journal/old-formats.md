# Reading formats 1 to 5 as schedules

## The problem

Format 6 gives each federate one schedule, which only `Rebind` edits and only `Switch` follows. The earlier formats spread the same decision over five places: a snapshot's code, its code spans, its pending params, the shard's applied code, and the host's files. Two things in them were never logged at all. A federate took up pending params silently at its next step, and a `Release` rewrote its spans by rules that lived only in the replay.

Everything that was stored must still open, killed folders too, and a backlog must be billed as the earlier version would have billed it. The aim of the redesign was less code, so the old rules must not stay in the engine.

## The options

| Option | Why not |
|---|---|
| Migrate through `change`, which writes new logs | It refuses killed folders, needs every node's folder at once, and does nothing for black boxes or backups. |
| Rewrite each log at its first start | Copies would have to rewrite alike while some are down. Checksums, thin files and black boxes all name entries by their bytes. |
| Keep the old fields in the live structs, and the old rules in the replay | That keeps what the redesign was to delete, and every later edit of the engine would have to honour it. |
| Upgrade each note alone as it is decoded | It is enough for a listing. But no note says when params were taken up, and what a `Release` did depends on the notes before it. |
| **Upgrade each note alone, and put a translator before whoever follows steps** | Chosen. |

A reshaped struct names its earlier layout, and both decoders read old bytes through that. So the many readers that want only a snapshot's queue or a checkpoint's sessions did not change.

The translator takes a batch and returns a batch. A visitor that passed records on would have saved the copy, but the replay scans each batch twice, and `verify` and `backup` have visitors of their own. With bytes, each of the three needed one line. Once it meets a record that only format 6 has, it returns its argument, so new logs pay one test of a flag for each batch.

## What was not obvious

- **Whoever copies a note must copy its bytes.** Thinning and the black box decoded each note and wrote it again. That would have turned an old snapshot into a new one in the middle of old entries, and dropped the params of an old `NewSettings`.
- **A `Release` must say which format wrote it.** The first plan was to know the end of the old entries by the new leader's `Resume`. But thinning drops that, and keeps a straggler's `Release`, which would then have picked a fix by the old rule on one copy only. The note has no new field, and only its id differs.
- **A tardy handler took up params with no record.** Only the next snapshot shows it, so the translator puts a `Switch` before a snapshot that differs from what it has said so far.
- **Old steps need not obey their spans**, as in the second phase of a tag. The translator rebinds that one time to what really ran. So `verify` checks the rule only for steps of format 6, and the archives' bills are the check of the translation.
- **An old edition states params for every federate in it, and modules only by type.** Read naively, an edit of a maxwait that a shard had not heard of would have given its whole backlog to the latest module. It is therefore compared with what that shard has.
- **The translator gave each sink the module that `apply` had last brought.** But a later start may have given the ledger and its sink a newer one, and they would then have billed by half of each release. One shard's log cannot tell, so the migration [has a say](#which-module-a-sink-ran).
- **Applied code is not pressed on a federate that never moved to it.** The first draft did so at the end of the log. But such a federate is quarantined, or the new code had refused its state, and the upgrade would have quarantined it. It keeps its code until the next `apply`.

## Which module a sink ran

No old log names it. Version 0.4.0 ran the applied module if the shard's settings listed the node's own as replaced, and otherwise the node's own. The first translator knew only the log, and its successor only the folder, so each was wrong in some case. In `books.tar.xz` every release bills 12:

| Under 0.4.0 | The folder alone | Now |
|---|---|---|
| An `apply`, and then a start with newer code | 8, since it preferred the applied module | The node's own is not listed as replaced, so it stays. |
| The planned leader missed an `apply`, or the last leader has lost its files | 6, since it passed over a module that it lacked | The translator binds the sink to the applied module. A leader that lacks it hands over, as for any module. |
| The planned leader missed a start with newer code | 4 | A copy that had to be sent a later old term does not take over until another has bound the sinks. |

So the migration now says only what the node was started with, and the translator applies the old rule to that. The third row was found while fixing the second. The absent node could lead first because the elected copy hands the shard back before it has loaded its modules. Its folder cannot tell a missed start from hosts that have the next release already.

**What it costs.** If the only copy with the last old term dies between sending it and taking over, the shard waits for that node, or for a restart of another.

A tester then showed two narrower cases, which the archive now has too.

- **A pinned sink's node missed a start** (4). No other copy can bind that sink, and its log has nothing of the absence. No rule on one folder can work, and a refusal would have met every upgrade with a rebuilt module. So before it takes over, the node asks the nearest nodes for their first modules. One that its folder has never held came by a later start.
- **A change straight from the stopped folders** gave the backlog the applied module (8). Its replay now gets the modules of each folder's last start, so the translator's rule decides there too.

Two more cases were suspected by reading: a backup or export of 0.4.0 after an `apply` and a later start, and a pinned sink whose node missed both. With the programs of 0.4.0, each billed 12. The reading had overlooked that such a file does not hold a module that has only sinks.

But that is a hole of its own, which showed once the same script gave the next release to the restore. A sink that nothing named took the file's module for its backlog, beside the old ledger's output:

| From 0.4.0, with the next release's files | Billed | Now |
|---|---|---|
| A `change` from folders that never had an `apply` | 48, or 16 after a start | 12. The folders have the module, and the sink is bound to it whether or not there was an `apply`. |
| A backup, or exports | 24, or 16 after a start | Refused, unless the sink is named in `--apply-to-backlog`. |

Version 0.4.0 billed 16 in the second row too, and files of format 6 were right. Refusing every sink that nothing names would have met each restore of an old backup, even with its own files. So the file's module is taken for the earlier one unless a federate before the sink has other code. If only the sink's module is new, nothing in such a file can show that.

## Changes and backups

A change used to have five functions that each decided a part of which code a backlog gets, and a list of replaced modules that it handed from generation to generation. Now it carries each schedule and adds one span. What remains is the judgement of whether the earlier bindings can still do the earlier work.

- A backlog with new params used to be refused, and is now simply billed by its tags.
- All new spans begin at one tag. Taking each federate's own latest span would have given a ledger the old release and its invoice the new one, between the stop and a common tag that lies after it.
- Devices and drivers have no schedule, and the first version overlooked both. A late move met the old ledger and the new device, and was billed 144 for 120. And an old driver's last readings, stamped in the 40 ms between the stop and its node's exit, met the new ledger. A device with other code now counts as a stage that cannot keep its part, and new spans begin after an altered driver's last reading.
- A restore is the one place where a sink does not keep its earlier params. By the rule, a rehearsal with the sink pointed at a test database would have written the backup's last bills to the real one.
- `backup` wrote a file `.incomplete` if a backlog's module was lost, and judged that by another list than `restore` did. Both now go by the schedules, and a backup is whole or absent.

## The archive

The archives of format 5 had no Python data files, no code that a start had brought, no trial and no release. `toll.tar.xz` was written by version 0.4.0 to hold them, and its test expects the bills that 0.4.0 gave when it went on from the same folders.
Its writer seemed to hang in `apply`, and libfaketime was wrongly blamed three times. A trial is lengthened to what could starve a device, up to two minutes, and the device had a period of an hour.
