# `history` left out an unrecorded federate's earlier steps with no remark

**Found by** a model testing the black box from outside (`no-lack-before-apply-stop`).

**Cause.** A generation that has ended has no known end, so a shard that was never recorded lacked a span of no length. The next generation's lack began where the recorded shards had ended.

**Fix.** Once a generation has been played, each named shard with no record lacks the span up to that same point.

**Test.** `test_a_shard_that_was_never_recorded_is_a_lack...` in `tests/black_box`, which failed before. It costs nothing.
