# A leader that lacked the code could not hand over to the copy that had it

The simulator found it, with seed 49, once workers had begun to listen for stops.

**How it showed.** Only one copy had the code of the shard's last steps. Another was elected while it was away, and the shard then stood for good.

**Cause.** An heir stood only if its log ended where the leader's did. This one had three more entries from its own earlier term. A leader's first entry cuts those off, but a leader that lacks the code writes none.

**Fix.** An heir also stands if its log is better and has nothing from the leader's term. To stand is always safe, and that log wins the vote.

**Test.** `Handover.ALeaderThatWritesNothingHandsOverToACopyWithALongerLog`. It fails without the fix.
