# An interrupted `apply --stop` made the next one fail

**Found by** a model testing the operator's tools from outside (`operator-interrupted-apply-stop-blocks-the-next`).

The runbook says to run it again, but that was refused for 15 s with "another apply is under way". Each node holds an order until its lease lapses, and cannot know that its author has died.

`apply --stop` now says that it waits, and asks again for up to two leases. Letting a new order displace the old was rejected, since the old one's author may be alive and in the middle of its stop.

**Cost:** beside another that really is under way, the refusal takes up to 30 s.

**Test:** `Applying.WithAStopWaitsUntilTheOrderOfAnInterruptedOneHasLapsed`.
