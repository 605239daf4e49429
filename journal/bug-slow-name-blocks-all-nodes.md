# One name that timed out cut clients off from every node

Found by a model testing from outside: `processes/slow-name-blocks-all-nodes`. With the leader dead and its name unanswered, a subscriber got nothing for 45 s, and `status` called live nodes down.

**Cause.** Asio looks all of a context's names up in turn, on one thread, and each dial asked again. Links between nodes did the same.

**Fix.** Clients and nodes share `framing::Dial`. Each name has one look-up at a time, on a thread of its own, and its last address is dialled meanwhile. An address is not looked up at all.
A pool of threads was rejected, since enough dead names fill it, and the process would wait for it as it exits.
A link's 200 ms at first counted from before the look-up. A busy thread then failed the call unmade and dropped its waiting frames, which `FramesOfEverySizeArriveWholeAndInOrder` showed in one run of twenty.

**Cost.** After a name has moved, the first dial goes to the old address.

**Test.** `BadLine.ANameThatIsNotAnsweredHoldsUpNoOther`.
