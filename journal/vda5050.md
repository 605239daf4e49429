# VDA 5050 through the bridge

**The problem.** Fleets speak VDA 5050 over MQTT, and its messages did not pass. A tester made types from the standard's schemas, and 8 of 10 minimal messages came out invalid, since an empty optional became `null`. A message with `"OFFLINE"` in an enum was dropped, as was each order whose `actionParameters` had both text and numbers. A new bridge never learnt which vehicles were online, because that is retained. A topic could not have both the maker as `+` and the serial number as the key. And 3,000 vehicles needed 3,000 durable subscribers, against a limit of 256 routes.

## Names of enumerators

The directory already sends each port's table of names, so nothing new is stored or sent. A name is always taken, since it was an error before. Names go out only if the route says so, because a reader that parses today's numbers must keep working. The same holds for leaving out nulls.

New code may add a name while a bridge runs. To reject that message would lose it, so a miss asks the directory again. Each distinct miss asks at most once a second. A limit on all misses together was the first idea, but then one device's junk could get another's good message rejected.

## A field of any JSON

| Option | Verdict |
|---|---|
| `std::variant` in messages | It cannot hold objects or arrays of any depth, which version 2.1 allows. |
| A new kind in schemas | Every walker of schemas, in both languages, would need a case that does what a string's does. |
| **A string whose schema node has a count of 1** | Chosen. Only the conversion to and from JSON knows of it, and wiring still tells it from a plain string. |

A federate can write text that is no JSON. To throw would hold up a durable subscriber for good, so such text goes out as a string.

## Retained messages

MQTT can send them for a new subscription only, or at each. The first never sends them to a route that gains the setting later, and misses a factsheet that was sent at QoS 0 while the bridge was away. So the bridge asks at each connection, and the route's `id` drops the repeat. A port that many topics share may have forgotten that id, so the setting is refused upstream of a `complete` federate.

## One durable subscriber for a bank

| Option | Verdict |
|---|---|
| A feed for each member, hidden in the client | 3,000 feeds that are polled each turn, and a logged acknowledgement for each. |
| A list of channels in the plan | A stored change, and `change` would have to carry mixed queues. |
| **One entry for each output under one name, and one place in each shard** | Chosen. Nothing stored changes, an acknowledgement is one record, and trimming still goes output by output. |

The hard case is a `change`, which writes what is owed output by output. With three subscribers of overlapping members, no order of those messages gives each a single place. So each output's place is the start of an entry, the subscriber reads from the earliest, and the leader passes over what is before an output's own.

## What was run

Random valid messages were made from the schemas of [version 2.1.0](https://github.com/VDA5050/VDA5050): an order and three states for each vehicle, with each optional field present half the time. They went through the example on three nodes, with Mosquitto, on a busy host. One run each:

| Vehicles | Came out equal, and valid by `jsonschema` | The bridge was ready after | All had come back after |
|---|---|---|---|
| 100 | 400 of 400 | 0.3 s | 0.3 s |
| 3,000 | 12,000 of 12,000 | 7.1 s | 4.0 s, from one sender that waits for each |

The slow start was not traced. With several shards each vehicle has its own filters with a `+`, and the bridge compares those in pairs.
