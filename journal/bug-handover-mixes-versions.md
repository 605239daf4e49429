# A move between versions erased a backlog's code, or started one with the other's params

**Found by** a model testing operations from outside.

| Find | Cause | Fix | Test in `AppliedCode` |
|---|---|---|---|
| `refused-code-reprices-backlog` | When new code could not take a federate over, all its tags went to the code that it had at that moment. | Only the refused code's tags move, to the code before them. A restart takes the same path. | `ThatCannotTakeAFederateOverLeavesItsBacklog...` |
| `rollback-starts-old-code-with-new-params`, in both directions | Code takes a federate over before its own params are due, so its `initial` got the other version's. Billing was quarantined. | If that fails, params that are still to come are tried. Such an instance only holds the state, and fails any step until those are due. | `NeedNotStartWithTheParamsOfOtherCode` |

Always starting with the later params was rejected. They can be withdrawn before their tag, and the instance would then have billed with them unnoticed.

**Left.** An `initial` that crashes or hangs on the other params, and does not throw, still fails. A federate that may time out, and lacks one earlier version, still gives up all of them.
