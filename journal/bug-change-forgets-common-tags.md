# A change or a restore forgot a tariff's common tag

**Found by** a model testing `apply` and backups from outside: `apply-unrelated-stop-forgets-common-tag` and `backup-tariff-backlog-cannot-be-restored`.

An earlier move got the later price after an unrelated stop, and a backup with such a backlog could only be restored with wrong bills. A change carried neither a snapshot's pending params nor its spans of code.

`carry_common_tags` now carries both for a federate whose params and code stay. If only its code changes, it keeps tariffs that came without code. Exports, backups and packs hold the spans' modules. `--apply-to-backlog` always reaches the named federates, since only their shards know of carried tags.

**Tests.** `deployments.common_tags_outlast_a_stop_and_a_restore` has params and code. `deployments.a_backlog_can_be_named_after_...` guards the option. `Apply.IsWhereALaterChangeStartsFrom` had required the needless refusal, and now requires one only for another price.

**Cost.** Exports hold their Python modules, and backups the code of backlogs.

**Left.** A replaced disk or a new node still does not get the code that only a backlog needs. A change that brings a federate other params still gives them to what a client sends afterwards, whatever its tag, as the manual says.
