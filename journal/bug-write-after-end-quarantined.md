# A write after `end_stream()` quarantined its federate

**Found by** a model testing the SDK from outside: `order-write-after-end-quarantines`.

**Cause.** The header and the test rig say that the outputs stay silent. The runtime threw instead, though it goes on giving an ended federate its inputs and actions.

**Fix.** The step drops those writes, live and in a replay. No stored history has such a step, since it was never logged. Making the rig throw would have left each handler to remember the end for itself.

**Test.** `Quarantine.AWriteAfterTheEndOfTheStreamIsDroppedAndIsNoOffence`.
