# A client that ran through `apply --stop` read STOP as GO

**Found by** a model testing the clients from outside: `edge-running-client-reads-stop-as-go`, `edge-bridge-event-keeps-old-enum-names` and `apply-stop-kills-publish-at-first-line`.

**How it showed.** New code put a value in front of an enum. A new subscription was refused, but a running one carried on and decoded each STOP as GO. Publishers erred the other way, and the bridge's event routes sent the old names. A `publish` that had sent no value to a port before the stop died at its first.

**Cause.** Connecting compared shapes, units and enumerators, and then kept only the shapes, so crossing could compare nothing else. `publish` and the bridge kept tables of names beside the client, which knew nothing of a change.

**Fix.** Each source and route has a `PortType`, with the program's own facts and all that the directory has told of the port. One function compares it with the next generation.

| Option | Verdict |
|---|---|
| Repeat the check of connecting | It compares only a program's own type. `publish`, the bridge and `tail` have none, and go by names or numbers all the same. |
| Compare with the facts at connecting | Names can be added with no stop, and `publish` fetches those when it meets them. |
| Compare with everything that the client was told | Taken. |

`publish` takes its names from its publisher. An event route fetches its names again when its subscription is new or has crossed.

**Tests.** `python/tests/crossing_test.py`, `tests/mqtt/event_routes_test.py` and `port_type_test.cpp`. The first two failed before the fix.

| Elsewhere | Result |
|---|---|
| Units of time | The same comparison covers them. Only the unit test shows that. |
| Durable and untyped subscriptions, typed publishers, `publish` | All had the bug, and are tested. |
| Roamers | They use a typed subscription and publisher, which now fail, and their next seat is refused. This was read and not run. |
| The bridge's incoming messages that are under way at the stop | They were encoded by the old names, and their relay crossed. It now fails as for another shape, and the broker sends them again. This was read and not run. |
| A plain `stop`, `change` and start under an event route | It subscribes again, which now renews the names. |
| Other callers of `Piecemeal::find_ports` and `relay` | They belong to one generation of the bridge, and are meant to fail with it. |

**Cost.** An untyped client, such as `tail --follow`, now ends when an enum of its port is renumbered.
