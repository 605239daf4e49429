# `why` said "running" for work that never left

**Found by** a model testing the verdict from outside: `guards-why-says-running`. A sink threw at every try, or no sync finished, and `why` exited with 0. It did so too for the drive that `status` named as missing its budget.

**Cause.** It looked only at the ordering engine, where the steps had run, and only at waits of over 250 ms.

**Fix.** An explanation has the message that a sink is stuck on, when its next command is due, and how long the shard's work has waited for a commit. Over 1 s of that is the cause `commits`. If `status` names the federate as missing its budget, `why` looks again at waits as short as the budget, and says `late` if it finds none.

**Left.** Only the member that `status` names gets the closer look, which is one for each shard and budget.

**Cost.** Two more fields in an explanation, under this version's protocol.

**Tests.** Three cases of `Why` beside the code, and `Why.LooksCloserAtAFederateThatMissesItsBudget`.
