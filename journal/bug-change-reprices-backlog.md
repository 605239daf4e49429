# A change applied a new tariff to moves from before the stop

**Found by** a model using the system as a billing team would (`user-change-reprices-backlog`). Three moves were saved at 100 cents, the federation was stopped, and the tariff was raised to 250. They cost 300 if every carrier was awake at the stop, and 750 if one was parked.

**Cause.** `change` accepts a stop that a silent client or a quarantine held up, since the change may be the cure. Whoever waited kept its queue, and worked it off later with the new params and code. Nothing said so.

| Option | Verdict |
|---|---|
| Keep the old params and code until the federate passes the stop | Right in every case, but a plan would need several versions of each federate, through any number of changes, and a migration could no longer be tried beforehand. A fix for a quarantine must apply to the old work anyway. |
| Refuse every change after such a stop | One parked vehicle would block edits that have nothing to do with it. |
| Work the backlog off inside `change` | It would take silence for absence. |
| Refuse to alter just the federates that have such work, unless they are named | Chosen. |

**Fix.** A federate has such work if it holds a message, an action, a tick or an open tag through the stop, or if it is a sink that may not have had a delivery. So has everything downstream of a holder: its queue is empty only because its sender waits.
It is altered if its params, its type's declaration or the fingerprint of its code differ. `--apply-to-backlog` names those for which that is meant.

**Cost.** The fingerprint is of a whole module, so a rebuild asks for every waiting federate of that module. It also asks where the log names no code, as after format 1 or a change with no start since. Delays on the way downstream are not counted.

**Limits.** What a client sends only after the change gets the new params whatever its tag, since nothing was saved at the stop. A plain start with new code [had the same fault](bug-start-reprices-backlog.md).

**Tests.** `Backlogs.*`, and `OldCode.KeepsTheWorkFromBeforeTheStopUnlessItsFederateIsNamed`.
