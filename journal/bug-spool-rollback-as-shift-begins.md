# Folders that were put back as a shift began lost a spool's moves

**Found by** a model testing the spool from outside (`fix6-rollback-as-shift-begins-loses-moves`). Of five moves, the two that the folders' copies lacked were never sent again, and no run said so.

**Cause.** The spool asked how far the federation was, and then opened a new session, which nodes that had gone back in between accepted too. That session's start was then taken as proof of all before it.

**Fix.** It asks again once the session is open, and before it signs on. From then on a rollback breaks the session.

**Test.** `Spool.SendsAllAgainIfFoldersArePutBackJustAsAShiftBegins`.

**Elsewhere.** A rollback between the questions to two sessions mixed two states. By reading, that now breaks the open session before anything is sent.

**Cost.** A shift begins with one more question for each session back to the last that saved anything, which is usually one.
