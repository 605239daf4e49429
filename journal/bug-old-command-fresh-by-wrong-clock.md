# A sink took old commands for fresh while a clock was a few seconds off

Closes `record-slow-clock-sink-obeys-old-commands`. Found by a model that checked its record of commands against the promises.

**How it showed.** A drive's node started 3 s behind. With a deadline of 0.5 s it obeyed commands that were 3 s old, and ran on for 3.5 s after its pilot died. A pilot's node that started 3 s ahead did the same.

**Cause.** A shard holds a message until its own time reaches the tag, and the lag was taken from that same time. So it was about zero, and the watchdog's guard against commands from the future could never act.

## Fix

The lag goes by the latest of three times: the node's own, the sender's, and that of most peers.

- `shard/message_ages.hpp` notes, for each parcel, how far its sender is certainly ahead. That is kept by tag, because the messages wait, and the sender may be dead or set right by then.
- `NodeClock::setting_ahead` has the peers' time. It covers what is made on the slow host itself, from inputs that have waited there.

Neither counts within `max_skew`, so sound clusters see no change.

| Option | Verdict |
|---|---|
| Everything is stale during a clock alarm, or goes by the fastest peer | One wrong host would stop every device. |
| The cluster time | It misses a sender that is ahead, and between two nodes it may be the wrong one's. |
| The fastest of the sender's copies | A follower makes no tags, and with three nodes every node is one. |
| Every node upstream | A guard on a sound host would stop its device for any one input's clock. |
| The time since the message arrived | A client may send ahead of its tag on purpose. |

**Tests.** `CommandAges` in tests/recovery, and `WithPeers.ItTakesMostOfThemToShowThatItIsBehind`.

**Cost.** A device stays stopped while its own host or its sender's is off by more than its deadline. That includes a client's rightly tagged commands, if their port is led on a host that is ahead. Each parcel costs one more look-up.

**Left.** The leads are kept in memory. If a sender that is ahead dies, and the sink's shard is taken over before its waiting messages are due, they look young. Of two nodes, neither is taken to be behind, so only the senders count.

## Peers that had gone kept a device stopped

A regression, found by a model testing this fix (`gone-peers-keep-device-stopped`). Two peers were 3 s ahead and were switched off, and the third host's own commands stayed stale. The peers' setting was worked out only when one was heard.

Steering now drops it once all have been silent for their lead and 3 s more. By then nothing that they sent is waiting. One that comes back upholds what most last said, or else a partition would make a slow host's old commands fresh. The test is `WithPeers.TheirLeadLapsesWhileAllAreGone`, which failed before.

A node whose time is corrected, or whose peer's is, forgets silent peers after 3 s. There the lead stays, which errs to the safe side. Ending it needs the time of the last sighting kept apart.

## Open, and not tried

The same model found these, and the time ran out. The causes come from reading.

| Find | Cause | A way |
|---|---|---|
| `lead-forgotten-at-restart`: 143 of 145 commands were fresh at 3 s old, and 150 of 150 after a failover | `MessageAges` is in one worker's memory. | The log has each parcel's `Passage`, so a takeover could rebuild the leads. They would need converting to the new leader's clock. |
| `age-forgets-lead`: a command held for 6 s had an age of 3 s | A client keeps its leaders' lead for 1 s, and not by tag. | Keep a lead that ends as a fall is kept. That would also age other leaders' tags of that span. |
