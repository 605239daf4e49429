# The outside check of the promises

## The problem

Version 0.5.0 replaced how code is chosen and how a vehicle's tick travels. It added five copies, gaps, messages that grow and changes that outlive a node. Each came with tests by its author, which share that author's idea of it.
So a model that wrote none of the product listed the promises anew, from the brief and the manual of 410dc3ca6. It then held records of real clients to them, while nodes failed under load. The earlier checks are [the first](outside-check.md), [that of releases](outside-check-of-releases.md) and [that of ticks](outside-check-of-ticks.md).

## The promises

A name in backticks is a check of [tests/outside](../tests/outside/README.md). *By hand* is a script on real processes that was not kept. *None* means that no outside check covers it, whatever the product's own tests do.

### The brief

| Promise | Check |
|---|---|
| Events come in order of tag, microstep and source. | `order` |
| The same on-time inputs give the same bytes. | `state` |
| A saved message is never lost. | `saved is kept`, `receipts`, `ingress` |
| It is handled in order, or goes once to the tardy handler with both tags. | `exactly once`, `ledger` |
| No message is both in order and tardy. | `not tardy` |
| A tag begins only when its inputs are known, or its maxwait is over. | `absence`, `never early` |
| A tag is held for at most W + 5 ms, and every timeout is recorded. | None, but for `decides`, which allows 10 s. A hold and a slow commit look the same from outside. |
| A restarted federate resumes, and never sends other content for a tag. | `state`, `same content` |
| Billing never acts on half a picture. | `complete`, `one tag`, `ledger` |
| A brake acts within 40 ms, with 20,000 federates and on up to 1,000 machines. | None. `stale` and `fail-safe` show only that a late command is never obeyed. |
| Waits do not stack, announcements stay small, and a pause causes no storm. | None |
| Skew does not make timeouts and reports disagree. | None. The other checks hold with clocks 4 ms apart. |

### Faults and copies

| Promise | Check |
|---|---|
| Nothing leaves a shard before a majority has it. | `majority`. That it is synced takes real power cuts, which only the first check had. |
| A crash, pause or cut of any nodes costs only time, and so do lost or doubled packets. | `progress`, `clients go on`, under every deck of faults |
| An empty or old disk catches up before it votes, and damage is repaired. | `saved is kept`, under `wipe`, `old_disk` and `decay` |
| A node that crashes beside a dead one goes on, and `recover` ends the wait after a power cut. | `progress`, with `--rooms` |
| Five copies outlast any two nodes, two disks or a rack, and a power cut that leaves one dead. | The same with `--copies 5`. Racks by hand, in the field port. |
| A lost node's copies move, and go back. | `--long-faults` |
| Nodes are added and retired with no stop. | None |
| An heir takes over within its slack. | None. [The figures below](#targets-f2-and-f3) are from a busy host. |
| A replaced host, twin folders and a snapshot of memory do not count. | None this time |
| A full disk or quota stops ingress, and drops nothing. | None |
| A reader that is allowed a gap is told of all that it missed, and its shard goes on. | `gap`. None for a sink's gap, or for `when_full = "stop"`. |
| A failing federate is quarantined alone, and its readers go on. | `quarantine`, `decides`, for endless microsteps only |
| A wrong clock never turns tags back, and raises an alarm. | None |

### Code, changes and backups

| Promise | Check |
|---|---|
| A tag is handled by the release that was applied for it, and billing changes at one tag. | `one tag`, `settings`, `new code` |
| An `apply` takes effect wholly or not at all, whoever dies. | `settings`, with `--edits` |
| No start changes any code. | `no start` |
| A trial ends at the first harm, billing is never on trial, and `mend` reaches only what is stuck. | By hand, in [the check of releases](outside-check-of-releases.md) |
| Devices get new code only at a restart or a change. | By hand, for a driver |
| A stop runs every shard through one tag, and all timers agree on its gap. | `stop`, `ticks` |
| `apply --stop` keeps states, messages and sessions, and clients carry on with no gap or repeat. | `no gap`, `ingress`, `state`, with `--edits` |
| It survives the loss of a node. | `lose_a_node_in_a_stop`. By hand for a node with pinned shards of one, three and five copies. |
| A change refuses to lose anything unasked. | By hand, for edits of a message only |
| A message gains optional fields with no stop, and no field is dropped or misread. | `fields`. By hand for drivers, spools, roamers, the bridge, the black box and backups. |
| Another edit of a type names the clients that it locks out, and they are refused. | By hand, for roamers and `tail` |
| A backup has all that was saved before its cut, and spools send the rest. | By hand, with no faults |
| Spare members begin with no stop, and count what they drop. | None |
| Folders of earlier releases open whole. | None this time |

### Clients, fleets and devices

| Promise | Check |
|---|---|
| A session's resend makes no duplicate, and a replay that differs gets no receipt. | `ingress`, `session`, `replay` |
| A tag behind the progress, or far ahead, is refused. | `refused` |
| A durable subscriber misses nothing, and a cursor resumes exactly. | `no gap`, `cursor`, `from start` |
| A sink gets every message in order, with a stable id and an honest lag. | `sink`, `stable id`, `lag`, `stale`, `pinned` |
| A spool saves each message once, and a late one is a correction. | `spool`, `correction`. None for a full or damaged disk. |
| A seat has one holder, and nothing of one tenure reaches the next. | `seat`, `own commands`, `sign-off`, `barred`. None for `expire_after`. |
| A roamer's reading is saved once or counted as dropped, however its datagrams fare. | `exactly once`, `saved is kept`, `dropped` |
| It hears each command once, obeys the strictest, and never a stale one. | `no gap`, `strictest`, `stale` |
| Its fail-safe fires if a seat lapses, or its program ends. | `fail-safe` |
| The roamers for Python and C promise the same. | The same checks but `no gap`, with `--languages` |
| A sink's fail-safe fires however its node ends. | None |
| The bridge acknowledges only what is saved, doubles nothing that has an id, and tells of gaps. | By hand for grown messages, with one outage. None for the rest. |
| A client may use only what its certificate names. | None. Every connection uses TLS. |

### Reports

| Promise | Check |
|---|---|
| `status` is healthy only while owed work is done. | `health` |
| `why`, `fleet`, `incidents`, the page and the metrics name the right cause. | None |
| The black box keeps each step, and `history` and `replay` show what the code saw. | By hand, across growth, a rollback and two changes |
| `check` and `plan` refuse and predict what the manual says. | None |

### Promises that came after 410dc3ca6

| Promise | Check |
|---|---|
| Nodes are upgraded one at a time, and can go back with no loss until the finish. | `upgrade`, and all the checks above with `--upgrades` |
| Clients need no upgrade. | The same, for `publish`, `tail` and the three roamers. By hand for spools, the bridge and Python. |
| After the finish the earlier release is refused, and says why. | By hand, for seven commands and a replaced disk |
| `simulate` gives a cluster's messages. | By hand. Eight random Python federations with delays, microsteps and a loop gave the same 3,982. None for seats or timeouts. |
| `/healthz` and `/readyz` tell a node's state. | None |

The next release is only a stand-in, which shares its libraries and its clients' protocol with this one.

## What held

All of this ran on one host of 32 cores, whose load was mostly 50 to 150, with folders in memory. No run broke a promise, but for [my own mistake](#my-own-mistake). The last column is after the product's last change.

| | From 410dc3ca6 on | At c2fe91615 |
|---|---|---|
| Runs of tests/outside, on 3 to 7 nodes with three copies or five | 16 | 9 |
| Faults of nodes and edits | 395 | 149 |
| Moves between releases | 30 | 10 |
| Edits and upgrades with a fault in their middle | 124 | 26 |
| Kills and pauses of clients | 1,733 | 697 |
| Saved messages of `publish` | 175,963 | 90,567 |
| Deliveries to federates, on time and tardy | 2,942,405 and 297,267 | 1,306,209 and 83,003 |
| Deliveries to sinks | 1,651,084 | 687,376 |
| Roamers' readings, fresh commands and fail-safe stops | 146,428, 86,945 and 1,873 | 106,459, 68,358 and 1,380 |
| Moves that grew, and those of them in gaps | 20,269 and 2,871 | 2,644 and 480 |
| By hand: a node with pinned shards killed, frozen or rebooted amid `apply --stop`, and the bills | 46, and 46,324 | 13, and 10,098 |

## The finds

All four are in messages that grow, which nobody had tested from outside. None needed a fault. Each came from asking what a rule does when it cannot be kept, and showed every time.

| Find | What came | Outcome |
|---|---|---|
| Two groups of ports had different fields in one place, both were rolled back, and a change connected them. | A saved `wind = 7` was read as `kg = 7`. The table of names had silently left out the field that objected. | The change is refused. |
| `tail --durable` was behind both a new field and an `apply --stop`. | It printed and acknowledged the messages without that field. No answer had been taken for no field. | It ends with an error, and gets them whole at its next start. The bridge subscribes again. |
| Devices sent the bridge 32 keys that their type lacks. | It never asked about a 33rd, so a new field was dropped with every node up. | It asks about every new key. |
| `publish --session` was run again after its port had gained a field. | The same input is refused, since it is now encoded with one more byte. Nothing is lost, but the advice to take a new session would bill twice. | A known issue. One length for all versions would refuse the sessions of 0.4.0 instead. |

The first fix of the second find ended the whole bridge, which the next check showed. A running `publish --spool` also ends at its first line with a new field, and takes it at its next start.

## My own mistake

The check of the roamers for Python and C first called one command stale in 29,048. Those roamers show a command only as it is obeyed, and this one had come in time while another seat had lapsed. It is now judged by its own lapse, and each `obey` must have one command that is still fresh.

## Targets F2 and F3

The field port ran at 410dc3ca6 with `--verify`, logs in memory and syncs of 1 ms, on six cores of a host whose load was 50 to 100. It had 300 or 120 vehicles, and not the 750 of the target. Five nodes in three racks had five copies, but for three runs.
In all 20 runs no operator was needed, `verify` found no violation, and the ledger was exact. **The times missed their targets.** Calm runs there had lapses of up to 230 ms too.

| Fault | Until the last vehicle had its commands on time | Target |
|---|---|---|
| A rack is lost | 160 and 170 ms | 100 ms |
| Two nodes die at once | 240 and 500 ms | 100 ms |
| One dies, and another restarts 1.5 s later | 340 ms, and then 460 ms | 100 ms |
| All are killed for 2 or 3 s, with 120 vehicles | 0.7, 1.2 and 1.3 s after the restart | 1 s |
| The same with 300, in ten runs | From 1.8 s to over 6 s, with a median of 3.3 s | 1 s |

The last row was alike with three copies or five, and whether or not one node stayed dead. Shards had leaders within 0.5 s of the restart, so the rest is [the fleet's return](returning-fleet.md). In calm, five copies took 1.21 times the cores of three, in one run each.

At c2fe91615 each fault ran once more, with 120 vehicles, on any of 26 cores at a load of about 70. Nothing was lost again. A rack, or two nodes at once, cost one decision of 118,800, and the restart beside a dead node cost none. After all were killed, every vehicle was served 0.6 and 0.7 s after the restart.
The reference port on four nodes was killed for 3 s once, and its longest gap was 5.06 s. So its brakes were back about 2 s after the restart, and F3 asks for 1 s.

## The changed tests

Every change to an existing test since 410dc3ca6 was read. No test was deleted, and none of a promise about data is looser. Three ask a little less:

- Two cases of the governor show that it leaves a thread alone which is kept waiting for 1% of its time, where they had 5%. Its threshold moved with them.
- The flood of `status` questions now sends `Ping`, which costs a node less. A client may no longer ask for more.
- The runbook of vehicles takes any seat in what `force-off` prints, since three runbooks became one.

## Not tried

- Real power cuts, full disks, wrong clocks and separate machines.
- More than 300 vehicles, and any deadline on a quiet host.
- `--languages`, `--growth` and `--upgrades` under sanitizers. The tests run only their doctored records, so these three modes must be run by hand.
- A real next release, whose `tw-python` an earlier node would start between the installation and its own restart.
- The bridge and backups under random faults, and `mend` and trials beyond what `--edits` does.

A second reader found a gap in the check of stale commands from C and Python roamers. It allows one further period always, where it should do so only after a fail-safe, and one fresh zone satisfies it. That was not mended.
