# New code that crashed as it started a federate had that quarantined

Closes `crash-in-new-code-start-quarantines`. Found by a model testing the operator's tools from outside.

**How it showed.** New code aborted in `initial()`. The federate was quarantined, though its earlier instance was sound. Code that throws there is merely refused.

**Cause.** Every abandoned call was held against its federate.

**Fix.** If the federate could keep the instance that it has, the verdict is on the code. It is handed down by the code's name, so mended code is tried again, and so is the same code after a start by hand.
The node stops offering that code before it hands over, so the next leader does not try it too. A Python call that is past its time limit counts alike.

A note in the log was turned down: it would bar that code for good, also if a slow host was to blame.

**Test.** `NewCode.CodeThatCrashesAsItStartsAFederate...`. It fails without the verdict on the code, or if that is not handed down. It passed when the node went on offering the code, which `CodeRoll.TellsItsPeersAtOnce...` now catches.

**Cost.** The node still restarts once. Federates of other types that have not moved yet keep their code too.

## Open: a disk that is lost just after new code

`disk-lost-after-new-code` was not built. Only the pinned node runs the federate, and only the other nodes still have its earlier code, so either the code or the state must travel.
To send the code would let one node's certificate run any program on the others, which is a change to the security model. To send the state, a follower must replay for a leader, which is a new protocol. `status` names the folder to copy, and nothing is lost.
A second look found no smaller way. To let the new code stand in by itself would trade the standstill for a wrong state, and to move sooner only narrows the window.

A model testing the fix found an older bug beside it: if the code that saved a state crashes in `initial()`, each release runs that code again (`mended-code-never-released`).
It also judged the changed `segfault_in_load` to be less strict, since it removed the trigger before the mended run.
With the trigger left in, an only copy met that same bug in `load`. The trigger now stays, and the test recovers as for a failed replay, with a stand-in.
A second model judged that still weaker than the original, in which a plain `release` recovered. That half came back with [the fix of that bug](bug-mended-code-never-released.md).
