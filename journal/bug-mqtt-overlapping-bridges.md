# An old and a new bridge sent the same commands

**Found by** a model testing the connectors from outside (`overlapping-bridges-repeat-commands`). In 3 s of overlap, 120 of 555 commands came again, some after newer ones.

**Cause.** Each took the connection from the other. The loser's subscription went on, and at its next connection it sent all that was within the deadline.

**Fix.** A connection carries only commands tagged after the broker's welcome, by the latest that the nodes' time can be. The broker has ended the other connection by then, so no command can go by both.

To skip only after a takeover would need the broker's word, which a broken connection does not bring. Nor would it show a bridge that came and went during an outage. For the loser to exit has the same gap.

**Cost.** A command that is made while the bridge has no connection is dropped, even if its deadline has not passed. A connection waits twice the clock's doubt before its first command.

**Left.** The fence is the connection's name, which has the route's place in the file. Bridges whose routes stand in different places must not overlap.

**Test.** `BridgeFaults.ABridgeThatWasReplacedRepeatsNoCommandWhenItComesBack`, which failed before.
