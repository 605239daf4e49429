# One device's blocked fail-safe held up the commands of the others

**Found by** a model testing the clients from outside, with the header alone. `supervise` took 876 ms, and a sound device on the same thread lapsed.

**Cause.** A command waited up to a second for its device's fail-safe, whatever the deadlines were.

**Fix.** It waits for an eighth of the watchdog's shortest deadline, between 5 ms and a second, counted from the lapse. A flat 5 ms was turned down: a device with a period of a minute would lose a whole period to a fail-safe of 10 ms. Python, roamers and a node's sinks share this code.

**Test.** `Watchdog.ABlockedFailSafeLeavesOtherDevicesTimeForTheirCommands` failed before.

**Cost.** A command that comes during a longer fail-safe is stale, so its device starts again one command later. A watchdog does not know another's deadlines, so devices that share a thread should share a watchdog.
