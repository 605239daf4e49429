# With overlapping routes the bridge doubled messages, dropped them, or stood still

**Found by** models testing the connectors from outside: `connectors-overlap-restart-books-twice`, `links-broker-restart-drops-only-copy`, `links-merged-copy-wedges-bridge`.

A broker may send a copy for each subscription that matches. The bridge kept the copies of whichever subscription brought a topic's first message on that connection. A restart between two copies saved both.
Worse, a restored Mosquitto queues only one copy, so the wrong choice dropped every message in silence. And libmosquitto refused a single copy that named both subscriptions, for ever.

## Fix

No subscription is chosen. A message is a copy only if the last one of its topic was equal and came by other subscriptions. The port's bookmark carries that across a restart, for a message whose packet identifier closely follows its own.
The bridge's own decoder takes any number of identifiers.

| Option | Verdict |
|---|---|
| A fixed choice, such as the file's first filter | Loses the only copy, and what an earlier file's filter has queued. |
| Subscribe only to filters that do not overlap | The session keeps those of earlier files, and MQTT cannot list them. |
| Count each content's copies by subscription | A run of single copies under one subscription would swallow as many equal ones under another. The chosen rule loses one at most, and only if the broker changes which single copy it keeps. |

**Tests.** `BridgeFaults.EqualMessagesByOverlappingRoutesAreEachSavedOnce` failed before. `Repeats.*` and `Packets.*` have the sequences that were seen on the wire.
