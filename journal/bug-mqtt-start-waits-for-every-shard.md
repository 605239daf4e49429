# A bridge that started while one shard was down sent no command

**Found by** a model testing the connectors from outside (`dead-crane-keeps-bridge-from-starting`). None of a sound crane's 500 commands reached it.

**Cause.** The routes were set up in turn before any was served, and each waited for all of its shards.

**Fix.** Each is set up on its own thread. They wait 2 s for each other, so that a wrong file still ends the bridge before it takes anything from one that runs.
A route for a whole bank had the same fault within it, so its subscription now begins on each shard by itself.

**Cost.** A wrong route whose shard is down may end the bridge only when that shard is back. With `--timeout`, a route of commands gives up after one timeout, and no longer after two.

**Left.** The `[[in]]` routes have one session and one order of acknowledgements, so they still wait together. Their messages stay at the broker.

**Test.** `BridgeFaults.ItStartsWithoutAShardThatIsDownAndTakesItUpLater`, which failed before.

**Open.** While an `[[out]]` route's shard is down, a wrong `[[in]]` route does not end the bridge in time (`wrong-file-takes-connections`, found by a model testing this fix). It is a regression: the running bridge loses its connections for 0.5 s, and dropped 78 commands in 3 starts.
By the code, both waits in `run_bridge` end at the same moment, so the `[[in]]` routes are first checked as the others connect. Their names could be looked up earlier, without taking the session. There was no time to try that.
The fix stays, since without it a sound crane gets no command at all.
