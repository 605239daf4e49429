# A stand-in made steps under another name, and outlasted its start

Closes `ops-stand-in-logs-steps-under-old-name`, `ops-stand-in-outlasts-its-start` and `ops-copies-go-ahead-after-partial-rollout`. Found by a model testing the operator's tools from outside.

| How it showed | Cause | Fix |
|---|---|---|
| One node had new code and `--stand-in-for`, and led. After a failover its federate was quarantined, and `replay` failed. | The move to the own code waited for the other copies, though the instance was the own code's already. | A leader logs the move in its first batch, as it did for code with no name. `restart` goes on to the copies that then lack that code. |
| After a stand-in for V1 and a rollback, V3 made the steps of V1 again. | A node that restarts itself keeps its arguments. | Each process hands down which code it had. The option counts only while that has never changed. |
| `status --copies` exited with 0 when one node had new code, and its replaced disk lacked the code. | Nothing compared the code that runs with what each copy was started with. | `--copies` does, and names the node. |

## Options

A stand-in could leave the lead to others until all copies agree. The shard would then stand still as the last node is restarted, and the stand-in would replay more steps that it may differ in.

Dropping the option at any restart, as `--vouch` is dropped, would bring the failing code back if another federate crashed before the first snapshot.

The third was first put into `copies_current`. The test from outside waits for that between the nodes of a rollout, as an operator's script may, and would have waited for ever.

**Tests.** `NewCode.AStandIn*` and `NewCode.NoDiskMayGoUntilEveryCopyHasIt` failed without the fixes. `VerdictTest.ARestartGoesOnToTheCopiesThatLackTheCodeOfAStandIn` covers the restart.

**Cost.** If a stand-in's node dies before the others have its module, its shards wait for that code. `--copies` cannot pace a rollout.

**Left.** `up` gives the option again to a node that it starts after a rehearsed kill, as a unit file does that still has it.

## `restart` stopped at a stand-in

Closes `fixe-stand-in-blocks-restart`. Found by a model testing the fix from outside.

Once a stand-in led, no other copy had its code, so it was not safe to restart. If it was the first node, `restart` never got to the others, whose turn would have cured that. It now takes such a leader last.
Undoing the fix would have brought back steps under a wrong name. `NewCode.ARestartFinishesWhatAStandInOnTheFirstNodeBegan` failed without the new order.

**Left.** The order is chosen once, at the start, and `--node` overrides it.
