# Messages that grow

## The problem

One `std::optional` at the end of a message locked a whole fleet out. `apply` called it another type, `apply --stop` exited with 0, each vehicle was refused as it reconnected, and `fleet` called them silent. Nobody can reflash 3,000 vehicles in a night.

## The bytes

| Option | Verdict |
|---|---|
| A number and a length for each field | Nested structs could grow too. But every message pays, a flat struct is no longer one copy, and all stored messages would need a second decoder. Not built. |
| Convert at the ingress port to the plan's version | A message would not be logged as it came, and a rollback would lose the field for good. Not built. |
| The runtime fits each message to its reader | It walks a schema for each event. Taken only for modules of earlier releases, which throw at an extra byte. |
| **The same bytes, and a reader that may stop early** | Taken. An optional begins with 0 or 1, so the end of the bytes reads as absent, and any other leftover byte is still an error. A flat struct is one copy and one comparison, as before. |

It needed no new note and no change of a stored layout. A field is a fact of its port, such as `field 3` and `wind: optional f32`, so claims, checkpoints and changes carry it as they do an enumerator.

## One list for all connected ports

We first meant to compare the two ends of each connection, as for enumerators. That misses a reader which never had a field, while messages with it wait in its queue. A change removes the sender, the reader later gains another field in that place, and it misreads its backlog.
So a claim gives the field to every port that is connected, however indirectly, and the wiring refuses two lists in one such group.

## A shard that has not heard yet

A client may open a port once the field is committed in the deciding shard. The port's own shard hears a moment later, or much later across a partition.

| Option | Verdict |
|---|---|
| Take any bytes after the known fields | Garbage would be saved, and would quarantine the reader that later knows the field. |
| Refuse them | A sound move is refused for good. |
| Tell the shards first and the clients second | `apply` needs a further round that an absent shard blocks, and a restore can undo the order. |
| **Put the message off, ask the deciding shard, and then judge** | Taken. Only a message with unknown bytes after sound fields waits, so nothing else pays. The answer follows a fresh commit, since a deposed leader would deny its heir's fields. |

The window is real. In the simulator's seeds 1 to 150, 111 applies added fields, 2,123 messages had later fields, and 51 were put off. No seed failed.

## In the field port

`--field --scale 0.1 --nodes 4 --for 24s` ran once with `--grow --verify` and once without, on 8 cores of a busy host, with logs in memory. Half of the 300 vehicles had the earlier brake and move throughout, and the type was rolled back and brought again.

| | Owed | On time | Informed | Fail-safe stops | Ledger |
|---|---|---|---|---|---|
| Calm | 653,400 | All | 99.992% | 0 | Not checked |
| `--grow` | 646,796 | All | 99.995% | 0 | Exact, with 3,517 moves |

That run's plan has the fields from the start, since a vehicle cannot have one before its port does. The first claim of a field is in tests/code/growth_test.cpp and the simulator. The full scale was not run.

## Who is locked out

Only a client knows its own type, so a shard cannot refuse it for that. The client now tells the port's shard why it gave up, and `fleet` shows that for a minute. The shard takes that only from a certificate that could use the port or the seat.
`apply --stop` does not know which version a client has, so it names all of a port's clients. An output within a seat counts for the pool's parked vehicles if a client reads it now, or no federate does.

## Four ways to lose a field

Each was in a reader or writer of JSON, or in a change. The first came from reading, and a tester found the others in ten minutes.

| Fault | Cause | Now |
|---|---|---|
| The bridge saved messages without a gained field for a minute. | A question that got no answer counted as a no. | A key is passed over only once the keeper of the table has denied it. Until then the message waits, unacknowledged. |
| The same, with every node up. | Only 32 unknown keys were asked about in a minute, and vendors' own keys used those up. | One answer serves every message that came before it was asked for, so no limit is needed. |
| `tail` printed and acknowledged a message without the field, when it was behind an `apply --stop`. | The keeper answered for another generation, which also counted as a no. | It ends with an error, and acknowledges nothing. A durable subscriber gets the message whole when it starts again, which the bridge does by itself. |
| A change connected two groups of ports whose rolled-back fields differed, and `wind` was read as `kg`. | The table left out whichever field objected. | The change is refused. |

The price of the first is that a route's first message with a stray key waits for the deciding shard, though its own shard may be up. To save it and keep the whole in the file of dropped messages would wait for nothing, but the bill would already be wrong.
For the third, asking the new generation would have let `tail` go on. But a change with `--lock-out` may give that place to another field, and an ended generation's directory knows only its plan, so nobody can tell the reader which happened. Storing the claims with the generation's end would, and was not built.

A key that was denied is asked about again once a minute, so it is passed over for that long after it has become a field. The manual says so.
By reading, two more gaps are left. A keeper that was deposed a moment ago can deny a field that its successor has just taken. And ports that one route matches share their answers if they began with one type.

## Wrong guesses

- We took `change::compare` for the only check of a type against the plan. The ordering core has its own, and the first run on real nodes quarantined the grown federate.
- Filling a short message with `resize` left garbage, because `Bytes` does not clear new memory. A unit test of `first_tag` found it, and the same line stood in the code for earlier modules.
- A client that crossed a change was compared with whichever node it had asked. After a rollback only the deciding shard's leader knows the names within the dropped field, so the client was told that its type was gone. That was already so for an enumerator that was rolled back. It now asks that leader first.
- A spool needed `first_tag` to be last, so its messages could never have grown.

## The roamer in Python

Taking the GIL in the roamer's fail-safe would have been ten lines. But a command that is being obeyed as the vehicle lapses must be followed by a second stop, and that would wait for the first call, which waits for the GIL. So it shares the watchdog's way: the write needs no GIL, and `on_lapse` is called from a Python thread.

One vehicle in each language sent a reading and obeyed a command every 10 ms, side by side against one node, for three runs of 1,000 ticks. A tick cost the whole Python process 430, 433 and 484 µs of processor time, and the C++ one 232, 267 and 272 µs. A lone vehicle's threads sleep between ticks, so these are far above a vehicle's share of a fleet's process.
