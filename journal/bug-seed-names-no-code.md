# A restore judged one module for a backlog, and the nodes ran another

**Found by** models testing operations and records from outside.

| Find | Cause | Fix | Test in `deployments` |
|---|---|---|---|
| `hosts-module-bills-restored-backlog` | A seed named no code, so the hosts' module took every tag, also after a `change`. | It names and packs the judged code for a federate that is quarantined, or has or may get work from before the stop. | `a_restored_backlog_keeps_its_code_...` |
| `restore-passes-backup-without-backlogs-code` | Nothing checked that the earlier code of a backlog was in the backup. Billing then stood. | A restore or change refuses that, and names `--apply-to-backlog`. | `a_restore_refuses_a_backlog_whose_code_is_lost` |

**Cost.** More packs carry their modules.

**Left.** A host that missed a deployment by `restart` still gives its older module the tags after the stop. `backup` does not say when it leaves out a backlog's code, though `restore --dry-run` does.
