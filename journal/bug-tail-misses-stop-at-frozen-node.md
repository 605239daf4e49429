# `tail` missed a stop while the node that it asked was frozen

Closes `ops-tail-misses-stop-at-frozen-node`. Found by a model testing the operator's tools from outside.

**How it showed.** A node was paused and the federation stopped. `tail` had everything, but waited for its timeout and exited with 2.

**Cause.** A client hears of a stop only from the one node whose directory it uses, and watched that node only while a question was open.

**Fix.** An idle link asks an empty question once a second, and moves on as it does when any other goes unanswered. A connection to every node would close the gap below, at a socket for each node and client.

**Test.** `DirectoryLink.HearsOfAStopAlthoughItsNodeFrozeWhileNothingWasAsked`, which failed without the fix.

**Cost.** One small round trip a second for each client.

**Left.** Moving on takes about 3 s. If the other nodes exit sooner than that after the freeze, `tail` still exits with 2.
