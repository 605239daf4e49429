# A node that started alone with its clock ahead took every node along

Closes `lone-clock-leads-all`. Found by a model testing from outside.

**How it showed.** One node started two minutes ahead while its peers were down, and ran its only-copy shard for 5 s. Then all started with right clocks, followed that log, and made up two minutes of ticks.

**Cause.** After a second without an answer from any peer, the node believed its clock. By that clock alone, a leap is just a long outage.

## Fix

The host has two more witnesses, and `node/clock_record.hpp` asks them once the peers have stayed silent:

- The kernel says whether the clock is synchronised.
- Until the next boot, the boot clock has counted the outage. A node that leads notes the boot's id, and when the boot was by its own time. A clock that now puts the boot over 5 s later has been set.

If neither bears the clock out, the shard waits for a peer, and the log names the ways out. A running node that heard no peer followed a step ahead in the same way, and now runs on until someone bears the step out.

| Option | Verdict |
|---|---|
| Always wait for a peer | Dead peers would stop a pinned guard after any restart. |
| Go on from the end of the log, and leap once a peer agrees | With a right clock, which is the usual case, commands from before the outage would pass for fresh. |
| The kernel's word alone | A host that is cut off from its time server is cut off from its peers too. |
| Do not follow a log that is ahead | Its shard then stands for as long as the leap. |

**Tests.** `LoneClock` in tests/clients, and `WithPeers.WhileTheyAreSilentItLeapsOnlyIfItsHostBearsThatOut`. The simulator's hosts have no such witness, and still believe their clocks. These fail without the witness, the boot's id, the boot clock, or the check at a start or a step, but none fails without the kernel's word, which a test cannot set.

**Cost.** After a boot with no time server and no peer, only-copy shards wait for one of the two, or for an operator. Format 3: the file `clock`, written once for each boot.

**Left.** A time server that is wrong is believed. So is the clock of a node that has no peers at all, or has never led.
