# A message for a seat's port ended the bridge

**Found by** a model testing the connectors from outside (`seat-route-ends-bridge`). The bridge exited with the message unacknowledged, so each later bridge did too, and its sound routes stood still.

**Cause.** The bridge takes no seats, and took the node's refusal for a wrong set-up.

**Fix.** The message is rejected, counted and kept in `dropped.jsonl`, like one for a port that is signed off. To refuse the file instead would still end a running bridge when a change puts one of its ports in a pool.

**Cost.** Such a route shows only at its first message.

**Test.** `Bridge.AMessageForASeatsPortIsRejectedAndTheOtherRoutesGoOn`, which failed before.
