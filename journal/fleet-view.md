# Seeing a fleet

## The problem

With every vehicle switched off, `status` said healthy and 100% on time. That was true of the deadlines: each guard timed its vehicle out and braked on time. Nothing listed the vehicles, an incident named a node but no carrier, and a carrier that was forced off could sign on again at once.

## Informed decisions

| Option | Why not, or why |
|---|---|
| The report's rule: no timeout anywhere on the path to a budget | It needs every shard's log. Live, it would take a mark on each message, in the engine and on every link. And one silent vehicle makes a whole zone's guards uninformed by that rule, so a terminal would seldom be healthy. |
| That rule within one shard | A pinned drive is in another shard than its guard, and would always read 100%. |
| **For each class, the share of steps that timed no input out** | Chosen. It is one counter in the pass over committed entries that feeds the sinks, and it names the class that went blind. |

The limit is 90% for 5 s, in one shard. It is a judgement and not a measurement: a few dead sensors in a zone of 200 stay healthy, and show in `fleet` and as an alert.

## The list

A leader already knows each port's progress, each seat's holder and what it sent to each subscriber. The list is read from those when someone asks, at a cost of two stores for each published item and one for each command.
Only a client knows its own clock's error. It says so when it opens a session, and again when that has moved by over a millisecond more than its doubt, so a steady fleet sends nothing.

A seat keeps only its latest tenure, so a parked holder would vanish once its seat changed hands. A small table in the checkpoint keeps it, and the same table holds the bars. A holder may take a seat in any shard, so `force-off` bars it in each, but only after one has confirmed that it held a seat. A mistyped name therefore bars nobody.

## Holders in incidents

Keeping every tenure in the incident log would take about 500 records a second for 3,000 carriers that cross a border each minute. A tenure is copied there only when one of its members is first late, or when it is forced off.
The copy goes out with the leader's next counts, so a leader that dies in between may leave a holder unnamed. A shard knows only its own seats, so a timeout of a seat in another shard names nobody.

## `why` and the page

A shard told only the name of the one federate that had missed its budget longest, so `why` called the other late ones running. It now tells all of them. A rehearsed delay is logged as a frozen host, and `why` repeated that; it now looks at the delay first.

## From the outside

The outside check now runs vehicles with spools through seats, sign-offs and force-offs under its faults. Its first run found a gap in the bar: `force-off` of a port that had just parked reported success, and barred nothing.

A later run found the same gap for seats, once in four runs of one seed. A holder had been forced off and readmitted, and was waiting at a full pool. A second `force-off` found its old tenure, which is listed again for an operator whose answer was lost, and so reported success. It barred nobody, since the seat was vacant, and the vehicle signed on 1.2 s later. The first fix had mended one case where the rule was missing. The rule is now that **whoever the command lists is barred**. A holder is barred wherever a shard knows its name: in a seat, as a seat's last holder, or as parked. A vacant seat that is named by its port is left out of the answer. Barring its last holder instead would have hit vehicles that had simply driven on to another zone.

After that it passed with seeds 1, 7, 11 and 12 on three to five nodes. The longest run had 45 faults, 7,013 moves and 128 tenures. Bugs were then planted in the program, one at a time.

| Planted | Reported as |
|---|---|
| A checkpoint's named session is not restored | `session`: line 1 came again |
| A repeated sign-on is announced again | `sign-off` |
| A seat's next holder gets the last one's instance | `seat`. Two earlier tries passed: one touched only logged states, and the other skipped one of two places that drop the instance |
| A spool trusts its own count after a crash | `spool`: a move billed twice |
| A correction lacks its first tag | `correction` |

## With 3,000 vehicles

Three nodes held 1,000 seats each, for 60 publishers, on a host with a load of about 40. `fleet` took 44 to 85 ms in all. Each shard's thread spent 0.4 to 0.9 ms of processor time on its answer, so the page asks at most once a second for all its viewers. The brakes' lag was not measured beside it.
`certify --clients` took 5.3 s for 3,000 names in a folder in memory, and 0.6 s when run again.

## Where a late command lost its time

`why VEHICLE` divides a command's age into uplink, wait, commit and downlink.

| Option | Verdict |
|---|---|
| Stamps in each command, which the vehicle reports back | Exact, but every tick would carry them. |
| The vehicle names its worst tag, and the leader finds it in the log | The log does not say when a reading came or an entry left. |
| **The leader keeps each seat's slowest reading and command of two seconds** | Built. It costs two comparisons in a tick, and no bytes. |

Wait and commit are of one command. The uplink is of the slowest reading and the downlink of the oldest command that the vehicle got, which may be others. In a spell of lateness they have one cause.
