# `stop` beside `apply --stop` exits with 0, and the federation runs on

**Fixed.** Two models found it from outside, one by testing the operator's tools and one by checking a record of clients' requests.

**How it showed.** `stop` was given while `apply --stop` stood at its tag. It printed "stopped" and exited with 0, and all the nodes started again with the new plan.

**Cause.** Both commands tell the nodes to exit. If `apply` came first, a node gave `stop` the usual answer and then started again. Or it refused the call, being between two processes. `stop` took both for an exit.

**Fix.** A node that starts again for a change now says so, and `stop` names it and exits with 2. If a node that answered during the stop has gone without a word, `stop` watches the silent addresses for 3 s, and names each node that returns. It only looks, since an `Exit` would end a node that is in no stop. The calls moved to exit_calls.cpp.

**Tests.** `Stops.ANodeThatStartsAgainForAChangeTellsNoOtherStopThatItExits` and `Stops.ANodeThatIsBetweenTwoProcessesHasNotEnded`. Both finds' scripts pass.

**Cost.** `stop` takes 3 s longer if another stop has ended a node first, or a node dies during it.

**Limits.** A node that takes over 3 s to listen again still passes for ended. If `stop` reaches some nodes first, those exit, and the others wait for them to be started. `apply` may then wait two minutes for a verdict.

**Not chosen.** The nodes could stay down after the change. But a node that `stop` does not reach would start anyway, so `stop` would need the same checks.
