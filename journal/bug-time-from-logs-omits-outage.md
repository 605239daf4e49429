# A time that went on from the logs left an outage out of every age

Closes `record-old-command-fresh-after-clock-back` and `record-age-omits-outage-after-clock-back`. Found by a model that set every clock back, and later killed every node.

**How it showed.** After an outage of 6 s, a drive with a deadline of 0.5 s got the commands from before it as fresh. A client gave an age of 1 s for a command that it had held for 7.

**Cause.** While the logs are ahead of the clocks, a node's time goes on from their end, so the outage has no length. The sink inferred "from before this process" from a lag above its uptime. The client dropped its bounds when a sample contradicted them.

## Fix

- In that state a worker marks what its shard's log held at the takeover, and what each sender had when it was first heard. Those deliveries are stale. A sender's log may be up to 5 s ahead of its time, so tags that come early within that span extend the mark.
- The client keeps its earlier bounds, for tags up to the time at which it saw the fall.

| Option | Verdict |
|---|---|
| Compare the tag with the node's start | A sender's log may end later than the sink's, and it may start later too. |
| Store the correction, so that the outage has its length | It changes the format, and does nothing for a clock that is set right during the outage. |

**Tests.** `CommandAges.AnOutageCounts...` in tests/recovery, `Pumps.ACommandFromBeforeTheStartIsStaleThough...` in tests/devices, and `Clocks.AnOutageThatTheTimeLeavesOut...` in src/client.

**Cost.** While the time is ahead, the messages that are under way at any takeover of a sink's shard are stale, whatever its deadline. So are those that come ahead of their tags in the next 5 s, such as a port's first stamps. A client's first commands after a fall may look too old.

**Left.** `lag` still leaves the outage out, and only `stale` tells. If the outage outlasts the lead, nothing shows that there was one, so an unwatched sink's lag is short by the lead.
A client that starts after the outage cannot know of it. Nor does a client count the 0.5% by which such a time runs slow.

## Gaps in that fix

Two models tested it from outside. Each of these has a test that failed before.

| Find | Cause | Fix | Test |
|---|---|---|---|
| `reconnect-mutes-commands`, a regression: after an outage of 8 s, each new broker connection dropped commands for 8 s | The bridge took the age of tag 0 for the nodes' time, and that now has every outage in it. Its limit for expiring readings did too. | Both ask for the age of a tag that is never reached. | `BridgeFaults.AnOutageThatTheTimeLeftOutMutes...`, for the commands only |
| `delayed-command-fresh-after-outage`: with `after = "2s"`, 96 of 97 saved commands were fresh | The marks were compared with the delayed tag. | They are compared with the time at which it was made. | `DelayedCommands` in tests/recovery |
| `age-omits-outage-of-later-log`: a command held for 7.4 s had an age of 0.2 s | The time went on from a log that ended 3 s before the pilot's, and the fall ended there. | If the time resumes before the last sample, the fall reaches to 0.5 s after that sample. It reaches at most 5 s on, since a log that is further ahead makes the time leap. | `Clocks.AnOutageCountsThoughTheTimeGoesOnFromAnEarlierLog` |

**Cost.** While the time is ahead, a takeover makes a connection's messages stale for the length of its `after`. After the time has fallen below a client's last sample, new tags may look too old for up to 5 s.

**Left.** By the code, if the time resumes between the last sample and another shard's last tag, the tags in that gap still leave the outage out. That is a quarter of a second, unless the client was cut off earlier. The client would have to note the tags that it receives.
That was not run. Messages that a client saved ahead of their tags [have marks of their own](bug-old-command-fresh-by-wrong-clock.md#leads-that-were-forgotten).
