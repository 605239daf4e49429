# A bridge that started while one shard was down sent no command

**Found by** a model testing the connectors from outside (`dead-crane-keeps-bridge-from-starting`). None of a sound crane's 500 commands reached it.

**Cause.** The routes were set up in turn before any was served, and each waited for all of its shards.

**Fix.** Each is set up on its own thread. They wait 2 s for each other, so that a wrong file still ends the bridge before it takes anything from one that runs.
A route for a whole bank had the same fault within it, so its subscription now begins on each shard by itself.

**Cost.** A wrong route whose shard is down may end the bridge only when that shard is back. With `--timeout`, a route of commands gives up after one timeout, and no longer after two.

**Left.** The `[[in]]` routes have one session and one order of acknowledgements, so they still wait together. Their messages stay at the broker.

**Test.** `BridgeFaults.ItStartsWithoutAShardThatIsDownAndTakesItUpLater`, which failed before.

## A wrong file then cut off a running bridge

**Found by** a model testing this fix (`wrong-file-takes-connections`). While an `[[out]]` route's shard was down, 3 starts with a wrong `[[in]]` route cost the running bridge 78 commands.

**Cause.** Both waits in `run_bridge` ended at the same moment, so the `[[in]]` routes were first checked as the others connected.

**Fix.** They are checked against the directory before anything else. That needs no shard and takes no session. To start them sooner would take the session before the other routes are checked.

**Cost.** One more question for each `[[in]]` route at the start. The directory does not judge a certificate's rights, so only the shard refuses those.

**Test.** `OutgoingFaults.AWrongFileMakesNoConnectionThoughAShardIsDown`, which failed before.
