# A rollback stopped at the refusal that it was to cure

**Found by** a model testing the operator's tools from outside: `tools-rollback-stops-at-refusal`. After a pinned shard had refused new code, every `restart` with the earlier files ended after its first node.

**Cause.** Any shard's refusal was a lasting objection after every node, even if none of that shard's nodes had had its turn.

**Fix.** A shard's code is judged only once the restart has reached it and has no more of its copies to come. A shard moves to new code only when all its copies have it, so a new refusal still stops the restart at the same node as before.

**Test.** `NewCode.ARollbackGoesOnToTheNodeThatRefusedTheCode`.
