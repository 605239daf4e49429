# A start with new code priced moves from before it

`change` [refuses](bug-change-reprices-backlog.md) to give a backlog to other code, but a plain start with an edited module did so, and that had been written down as a limit. A model that reread the limits called it the same bug.
Two moves were saved at 100 cents while a carrier was silent. After a stop, an edit and a start they cost 250 each.

| Option | Verdict |
|---|---|
| Refuse the start | One parked vehicle would block every fix, and no single node can see a backlog that waits in another shard. |
| Put the move off until the federate is past a logged tag | A restart would not learn for days whether the new code can load the state, and no disk could be replaced meanwhile. |
| Move at once, log which code each span of tags belongs to, and go back for an old tag | Taken. Agreement, refusals and the go-ahead for a disk work as before, and each move is an ordinary `NewCode`. It also covers an old tag that a client sends later, which `change` cannot. |

A release ends the spans, since the earlier code is what failed.

**Python** had [given up](logged-python-state.md) running two versions in a process, since no importer could make old steps again exactly. New steps for old tags need that too, so a narrow form is back.
A version whose other files are the loaded ones shares them. Otherwise it gets private copies, and is refused if anything but an import statement might reach those. Recovery still runs none of it.

**Without the earlier code**, the first try made every federate that never times out wait. That stopped a plain Python federate after a crash on a disk with no kept code, which an existing test rightly forbids. Now only a `complete` federate and its ancestors wait.
The first try also counted the time between a stop and the next start as the earlier code's, which would have needed that code after a clean stop.

**Tests.** `Code.ABacklog*`, `Code.ACompleteFederatesBacklog*` and `python/tests/backlog_test.py`.
