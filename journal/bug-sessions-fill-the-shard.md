# One client's sessions aborted the node, or shut all others out

Found by models testing from outside: `guards/sessions-abort-node`, `operations/empty-items-skip-permit` and `edge/session-names-run-out`.
About 2,600 unclosed sessions on 3,000 ports made a checkpoint of over 256 MiB, and the node aborted at every start. Hand-made empty items did the same with a permit for one port. And 65,536 names shut out every publisher, nameless ones too.

**Cause.** Only the number of sessions was bounded, and only for the shard as a whole.

| Option | Verdict |
|---|---|
| Count an empty item only for a port of the permit | It keeps the place of a refused message, which a replay compares. And a client with many ports needs no trick. |
| Forget the oldest session | Its next replay would save everything twice. |
| Write the sessions in pieces | Memory would still have no bound. |
| A fixed limit for each certificate | Enough certificates still overflow the entry. |
| Each certificate may hold as much as is still free | Taken, as for connections. The whole is bounded, and some is always left. |

**Fix.** A session records the certificate that opened it last. `SessionShares` counts three things for each: lasting sessions, their ports and listed shards, and fleeting sessions, which are nameless or hold nothing yet.
Only a request that would add to the first two is refused, with the way out. The first design refused the opening. But a close opens the session on other shards, so a client at its limit could not have closed any.
An empty item for a federate that is no ingress port is no longer counted.

A model testing that from outside (`fixc-old-sessions-shut-all-out`) upgraded with 530 sessions of 2,000 ports. They had no owner and filled the whole room, so every new named session was refused. They now count as one full share at most.
Capping every owner so would let two certificates hand each other more without end. What is left: opening a million ports' worth of old sessions, and closing none, makes them count in full.

**Cost.** The owner's name in each opening and checkpoint. One certificate can still make a checkpoint of about 16 MB (worked out from 31 bytes a port), and 3,000 ports allow 174 unclosed sessions. All callers of a node without keys are one owner.
`publish` cannot close a session; the library can.

**Tests.** `tests/recovery/session_room_test.cpp`.
