# A node with a full disk could not be retired

**Found by** a model testing the copies from outside: `copies5-full-node-never-retires`. No copy began to move, and `status` gave no reason.

**Cause.** A copy left a live node only if all three were current, and lost its place only if it was silent. One whose disk is full is neither.

**Fix.** A copy may leave once the two that stay are current. That is all that a vacancy has ever required. The random test now evicts copies that are behind, too. It showed at once that such a copy's place may be closed already, which broke an invariant in our first version.

**Test.** `RetiredNode.ItsDiskMayBeFull` failed before the fix.

**Elsewhere.** A copy that is behind still holds up the moves of its shard's other two copies, since each would leave one current copy. `status` now names that copy under `MOVES`, and retiring its node ends the wait.

**Cost.** None.
