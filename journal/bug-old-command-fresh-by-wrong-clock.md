# A sink took old commands for fresh while a clock was a few seconds off

Closes `record-slow-clock-sink-obeys-old-commands`. Found by a model that checked its record of commands against the promises.

**How it showed.** A drive's node started 3 s behind. With a deadline of 0.5 s it obeyed commands that were 3 s old, and ran on for 3.5 s after its pilot died. A pilot's node that started 3 s ahead did the same.

**Cause.** A shard holds a message until its own time reaches the tag, and the lag was taken from that same time. So it was about zero, and the watchdog's guard against commands from the future could never act.

The books of leads that this entry describes have been replaced by [anchors](anchors.md), which also end the cases that it leaves open.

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

**Left.** Of two nodes, neither is taken to be behind, so only the senders count.

## Peers that had gone kept a device stopped

A regression, found by a model testing this fix (`gone-peers-keep-device-stopped`). Two peers were 3 s ahead and were switched off, and the third host's own commands stayed stale. The peers' setting was worked out only when one was heard.

Steering now drops it once all have been silent for their lead and 3 s more. By then nothing that they sent is waiting. One that comes back upholds what most last said, or else a partition would make a slow host's old commands fresh. The test is `WithPeers.TheirLeadLapsesWhileAllAreGone`, which failed before.

A node whose time is corrected, or whose peer's is, forgets silent peers after 3 s. There the lead stays, which errs to the safe side. Ending it needs the time of the last sighting kept apart.

## Leads that were forgotten

The same model found the first two. The others came from reading, and were shown in the simulated cluster or a unit test. Each test failed with the fix taken out.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `lead-forgotten-at-restart`: 143 of 145 commands were fresh at 3 s old, and 150 of 150 after a failover | `MessageAges` is in one worker's memory. | A shard with sinks logs a `Lead` in the batch that has the messages. The next leader adds it to its own time. | `CommandAges.WhatItLeftWaitingStaysStaleThoughTheSinkRestarts` |
| `age-forgets-lead`: a command held for 6 s had an age of 3 s | A client kept its leaders' lead for 1 s, and not by tag. | A lead that ends is kept as a fall is. | `Clocks.TheTagsOfALeaderThatWasAheadKeepTheirAge` |
| A sender's next leader sent its predecessor's commands, and they were fresh | The receiver measures the node that sends, and not the one that tagged. | A leader that is ahead of most peers logs that. The next one tells it in parcels and in its status. A log that is ahead at a takeover gives a lead of unknown size. | `CommandAges.WhatItSendsOnlyOnceItIsSetRightIsStale`, `FailingOver`, `Clocks.SoDoThoseOfOneThatItHasNeverHeard` |
| A port stamped new commands at its last leader's ceiling, so they waited for 3 s and were fresh | The same. | That unknown lead reaches past the ceiling. | `FailingOverPort` |
| A command that a client saved ahead of its tag was fresh after an outage that the time left out | It lay past the marks. | Its channel gets a mark of its own. One for the whole link would stop other devices for up to `max_ahead`. | `BookedCommands` |

| Wrong guess or option | Verdict |
|---|---|
| Rebuild the leads from the logged `Passage`s | Only tardy messages have one. |
| Log the sender's setting | It is against one host's steady clock. |
| A leader's own lead by the cluster time | Tried. With one peer in reach the cluster time is its own, and after 3 s alone it knows nothing. |
| A client keeps any lead for all its tags | A leader that was an hour ahead and died would stop every device for an hour. |

**Cost.** Format 3 has the note `Lead`, also in a `Checkpoint`. Protocol 3 has a list in `Parcel` and in `ShardStatus`. While a clock is past `max_skew`, each batch and parcel logs about 20 bytes more. A leader that has inherited a lead reads each parcel once more before it sends it.
After a takeover, what was under way may be overstated by a lead, as when the sink's own host was the slow one. While the time is ahead of the clocks, any takeover of a sink's shard makes its booked commands stale.
A client's commands from any shard look old until the time has passed the last tag of a leader that was ahead, and half a second more. That is 5 s at most.

## Leads that were not passed on

A model testing that fix found these with real nodes. Each test failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `own-lead-untold-to-sink` and `-to-client`: a leader 4 s ahead was set right while it ran. 50 commands were fresh at up to 5.3 s old, and a new client gave 3.5 s for 7 s. | It told only the leads that it had inherited. | It also tells its own, as its time gives them up. | `OwnLead` |
| `ended-lead-returns-at-step`, a regression: a step of 50 ms made a new command look 3 s old | A client took any step ahead for a node's leap to its logs, and moved the fall up to the present. Old outages came back too. | No further than the old time would have got when the fall was noticed. | `Clocks.AnEndedLeadOrOutageDoesNotReturnAtALaterStep` |
| `change-drops-leads`: 150 of 150 were fresh 4 s late | The new shards got none. | `change/carry_leads.cpp` keeps them by the channel of each message that waits for a sink. A shard also gets the own leads of those that its senders were in. | `ChangedPlan` |
| `port-stamp-young-after-takeover`: an age of 0.1 s for 4 s | The lead up to the ceiling had no size. | For the stamps to come it has one: the ceiling less the time. | `FailingOverPort.ClientsAreToldHowFarAheadThoseStampsAre` |

| Option | Verdict |
|---|---|
| Tell a lead while it lasts | A sink on the same host would count it twice. One that is measured against peers that have gone would stop it for good. |
| Tell every lead that has ended | It also ends when slow peers are set right, and then the tags were sound. |

**Cost.** No layout changes, but a `Lead` for a channel may now have a size. A lead of 4 s that is slewed away leaves about 100 entries in that leader's status. Where a `change` joins shards, all of their old tags get the greater lead.

## Leads that were missed, dropped or followed

Models testing the logged leads found these. The earlier code had them too. Each test failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `own-host-sink-misses-lead`: a host 4 s ahead was set right while its own commands waited on an `after`. They were fresh, and late by the lead. | The sink noted a sender's setting only if that was ahead of its own. | Also if it is ahead of most peers'. The setting is against the steady clock, so the lag grows by just what the time loses. | `OnOneHost` |
| `lead-expires-before-command`: a command that waited for over 10 minutes was fresh after its sink's restart | `LeadBook` dropped a lead after 10 minutes. So did `MessageAges`, once a later one came. | None is dropped. A book's leads fall by a sixteenth each, which bounds their number. Past 1,024 old ones, `MessageAges` merges the closest two. | `AnHourLater`, `OldLeads` |
| `unseen-lead-leaves-no-trace`: a node ran ahead with no peer in reach, and stayed down for as long as its lead. 63 of 75 commands were fresh at up to 6 s old. | Its log was that of a sound node that died just now. | The file `clock` has the last process's setting. If that was higher, an only copy logs the difference as a lead, for its own channels and for senders that are only on this node. | `LoneClock.ALeadThatNoPeerHeard...` |
| A node that heard only the one that was ahead leapt to its time when that clock was set right. 15 s later both were still 3.9 s ahead, in the simulator. | The lead had become a correction, and one peer was most of them. | A node that has seen its only peer's clock set back from ahead of its own time waits for twice that lead, and 3 s more. The peer comes down meanwhile. | `LonePeer` |

| Wrong guess or option | Verdict |
|---|---|
| Put a link's logged lead into the present leader's book | It would count while it lasts, and stop a device whose commands are on time. `OnOneHost.ALeadThatLasts...` guards that. |
| Note every sender's setting | While all times run 0.5% slow, which may be for days, every command with a long `after` would be stale. |
| Keep a lead for the longest `after` | A sender does not know its receivers', and a `change` may lengthen it. |
| Merge all old leads into one | A lead of an hour, long ago, would be added to the old commands of every later one. |
| Never follow a lone peer's small lead | A node that starts after a leap second must. So must one whose peer stays ahead with others, or its commands are stale for minutes. |

**Cost.** No layout changes. A shard that has had a lead keeps about 100 entries for one of 4 s, in its checkpoints and its status, and its leaders read each parcel once more for good.
A lead has no beginning, so it also counts for what was made earlier and still waits. The file `clock` is written again when the setting has moved by 50 ms, and not by 1 s.

## Time that a restarted node regains

A model testing that fix from outside found both of these.

**`restart-after-leap-second-stales-commands`.** After a leap second, a node restarted, and 175 of 175 commands that came on time were stale. That fix had caused it.
A process starts by its wall clock, and takes its peers' time a moment later. The difference from the file `clock` was logged for good before that.

Now it counts at once, but only in memory, and shrinks as the node's time or most peers' gets higher. What is left after 3 s is logged. The file `clock` keeps the old setting until then, so a crash forgets nothing.
My first version passed the script and failed in the simulator: a sender resent a message, and a sink's shard on the same node logged the lead that came with it. A parcel now marks such a lead, and that shard goes by its own measure.
To withhold the lead until it is logged would let the first resent commands pass as fresh.

**`shared-lead-forgotten-at-restart`.** All clocks were 3 s ahead, and were set right during an outage of 4 s. 100 of 100 waiting commands were fresh, and 3 s late. A node with no peers kept no file `clock`. Now each does, and its case shows 0 of 100.

**Cost.** A node with no peers has one more file and thread. A lead in a parcel has `link` 0 until it is logged.

**Tests.** Two of the three `RestartedHost` tests failed before, as did `OnlyNode.ItsLeadCountsAfterAnOutageAsLong`. The third guards the logging.

## What the books left open

`restart-after-leap-second-stales-commands` remains if the node regains its time only after 3 s. By reading, a client or another node that is told the lead before then keeps it too. Both err towards `stale`.

`shared-lead-forgotten-at-restart` remains for a sink on another node, and for shards with several copies. No fix was built, for lack of time to test one.
The first needs a sender to tell a lead for messages that have crossed already. The second needs each leader's setting in the log, since a node's own lead says nothing of what other leaders tagged.

`unseen-lead-leaves-no-trace` remains if the host boots during the outage, if the lead is under 50 ms and `max_skew`, or if the process has led for under a second.

After a boot no fix can be right. Take one node that ran 4 s ahead and died 4 s ago, and a sound one that died just now. Their disks are equal, no peer has heard either, and the boot clock has started again. So the sink must judge both alike.
To call all that was tagged with no peer in reach stale would stop sound devices: each command that a lone node has left waiting would be lost to any restart. The kernel's word does not help, since a host that is cut off is not synchronised either.

These come from reading. A leader withholds the part of its book that is within a sixteenth of its present lead, so what it sends late during the slew may lack that much. A client that has seen a lead of hours end takes a step ahead within those hours for a leap to that log, and overstates for 5 s.

After a stamped port fails over to a host that is 3 s slow, a client now overstates those stamps' age by up to 6 s, and not 3 s, until that clock is right.

## A second restart within 4 s

A model testing ca771c6e from outside found `second-restart-stales-sound-commands`, a regression. A lone node ran 3 s ahead, was set right while down, started, and restarted 2.5 s later. All 75 commands of the short process were stale, though on time.
By reading, the old record of the clock is kept for 4 s and does not say up to which tag it holds, so the third process applies its lead to the second's tags too. No fix was tried. ca771c6e stays, since before it 100 of 100 commands that were 3 s late passed as fresh.
