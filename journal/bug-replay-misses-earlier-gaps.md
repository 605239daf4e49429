# `replay` blamed a sound federate whose backlog spanned two stops

**Found by** a model testing the operator's tools from outside (`operator-replay-blames-sound-backlog`).

A federate with a timer waited for a silent vehicle through two stops. `replay` then said that it did not have the events that the log gives it, at the first move inside the first stop's gap.

The log was trimmed up to an entry that had the second gap, and the first checkpoint came after that. `State::add_gap` passes over any gap that is older than its last, so it dropped the checkpoint's first gap, and the replayed timer ticked through it. The finder suspected the restore before it, which only helped to trim the log at that place.

A replay that starts inside a log now takes its gaps from its first checkpoint alone. No federate runs before that. Recovery was not affected: it takes the checkpoint's gaps before it reads any entry. `verify` already replaces its list.

**Test:** `CheckingReplayer.LearnsEarlierGaps...`, which fails without the fix. There is no cost.
