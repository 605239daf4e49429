# `release` answered before the federate had run, and freed one of a pattern

**Found by** models testing from outside: `reports-release-exits-0-though-it-fails-again` (15 of 15) and `disk-release-frees-only-one`.

**Cause.** A release makes the leader step down and replay. It answered as soon as the note was committed, before the federate could run, and dropped every request after the first.

**Fix.** The leader takes further releases until it steps down. It answers only the first, since each answer lists all quarantines, which for a bank of 5,000 would be gigabytes. The client sends a shard's releases on one connection, and sends again those that are left. Then it waits until each federate has no event up to the tag at which it failed, and looks once more 250 ms later, for sinks and tardy handlers. Python's `release` raises if one fails again.

**Cost.** A release takes at least half a second. One whose federate cannot get on, because a sender is down, ends with exit 2 after the timeout plus 30 s.

**Tests.** `Release.SaysThatAFederateFailsAgain`, `Release.FreesAllThatAPatternNames`. `OneShard.ACrashCostsOnlyTheCopyThatRanIt` expected the wrong exit 0 for code that crashes again, and now expects exit 1 and the words.
