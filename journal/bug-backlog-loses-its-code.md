# Renewing the hosts destroyed the code that a backlog needed

**Found by** a model testing operations from outside, as `renewed-hosts-lose-backlogs-code` and `backup-wants-code-that-nothing-needs`.

A new copy got the log, but only the code that federates ran at that moment. `status --copies` passed, and after the last old disk had gone, billing stood for good. A backup made the opposite mistake, and demanded the code of every old entry that a subscriber had yet to read.

| Case | Fix | Test in `deployments` |
|---|---|---|
| A backlog, or moves still in a silent vehicle's spool | The leader tells its copies which earlier code may still get work. Each fetches it, or says that it lacks it, which fails `--copies`. That does not keep it from leading. | `a_new_disk_that_cannot_fetch_...` |
| The earlier code came with a start, so nobody had signed it | `apply` signs the code that it replaces, if every node has the same files. | `the_code_of_a_backlog_outlasts_every_disk` |
| All nodes are retired at once | A node also asks those that are retiring. | None |
| Pruning after eight versions and a day | Such code counts as in use. | None |
| No backup could be made | A backup needs only each federate's present code, and that of its steps since its last snapshot. It takes other code if a node has it. | `a_backup_does_without_code_...` |

Fetching unsigned code from a peer was rejected, since one node could then have the others run code of its making. Having `--copies` wait for the backlog was rejected, since a silent vehicle would block every repair.

**Cost.** The report between copies has one more field. An `apply` that replaces a start's module downloads it from each node.

**Left.** Code that a `restart` replaced, or an `apply` while a node was down, is unsigned, and must be copied by hand when `status` asks. A retirement does not wait for that, though `--copies` does.
