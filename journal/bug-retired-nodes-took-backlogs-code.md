# Retired nodes took a backlog's code with them

**Found by** a model testing the operator's runbooks from outside.

**How it showed.** Billing waited for a silent vehicle, and new code came by `restart`. Three nodes were added and the first three retired, all with exit code 0. The new ones lacked the earlier code, so nothing was billed again. `backup` exited with 0, and `restore` refused its file.

**Cause.** A node fetches only code that an operator has signed, and only an `apply` of other code signed the earlier one. Nothing asked for it before a move. `backup` could not tell a backlog's code from code that only old entries name, so it did without both.

**Fix.** Each copy's status lists the code of its shard's backlogs. Before `apply` edits the nodes, it signs that code and gives it to every node. With certificates, all nodes that keep it, and at least two, must have the same files, so that no one node can make others run code of its making. If that fails and all that keep it are to be retired, the edit is refused. A `backup` that lacks such code exits with 2. It writes `FILE.incomplete`, since that may be the only way to save the rest, and leaves the earlier file alone.

**Tests.** `test_the_code_of_a_backlog_outlasts_every_node` and `test_the_only_node_with_the_code_of_a_backlog_is_not_retired` in tests/apply/deployments_test.py. `test_a_restore_refuses_a_backlog_whose_code_is_lost` expected `backup` to exit with 0. It now expects 2 and an untouched earlier file, and judges the restore of the incomplete one as before.

**Cost.** One more field in protocol 5. An edit of the nodes downloads each backlog's module from every node.

**Left.** The list has only code that a federate would wait for. One that would go on with the new code could still make `restore` ask for `--apply-to-backlog`, until [both went by schedules](old-formats.md#changes-and-backups). A replaced disk still cannot fetch code that only a start has brought, and says so. A dry run does not foresee the refusal.

**Rejected.** A backup that demands every code in a snapshot's spans could fail for good, since an idle federate may keep a span that no work will ever need.
