# `up` founded an empty federation in the folder of a restore that was cut short

**Found by** a model testing the operator's tools from outside: `public5-up-after-cut-restore-starts-empty`.

**How it showed.** `up` said `Created`, and the ledger had no moves. After a later kill it advised `init --replace`.

**Cause.** `restore` writes its pack first and the nodes' folders last, and `up` founds a federation wherever it sees no node's folder.

**Fix.** `up` refuses a folder with a pack and no node, or with only some nodes of a restore's pack, and says to restore again. It spares a federation that an earlier release founded beside such a pack, since that may hold data by now.

**Test.** `tests/backup/cut_restore_test.cpp`.

**Elsewhere.** `init` had the same gap, and refuses too. A restore that meets a full disk leaves the same files.

**Cost.** None.
