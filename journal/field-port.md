# The field port, and roaming

## The problem

The port's figures came from sensors that were simulated inside the nodes. `--vehicles` made each machine a client, but it was still a row in the file, never parked and never left its zone. Seats existed, and nothing used them at scale.

## Roaming belongs in the library

Crossing a border by hand takes two publishers, two subscriptions, two watchdogs and half a dozen calls that wait, none of which may be made on the thread that obeys the brakes. `tw::Roamer` has that once, and the vehicle's program is about 100 lines.

| Question | Options | Choice |
|---|---|---|
| One publisher, or one for each seat? | One saves a packet when both zones are on one node. But a refusal fails a whole publisher, and it keeps a link to every shard that it has ever used. | One for each seat. |
| How to take a seat without waiting? | Make each call of the publisher asynchronous; keep a thread for each roamer; or start one for each errand. | One for each errand. There are two a minute, and a shard that is down then holds up no other. |
| When does a seat count? | A predicate on the command, which needs a field in it; or its first fresh command. | The first fresh command. The guard is silent until the zone sends it a neighbour, so the command's type is the reference port's. |
| One watchdog's device, fed with the older of the two commands? | It makes "no seat means brake" free. But a stricter command from the other seat must be obeyed while the older tag stands still, and then nothing supervises it. | A device for each seat, and one for the vehicle. |

`take_seat` returns when the clock reaches the tenure's first tag, and only then can a program look up its ports and subscribe. The zone would wait for those round trips at each of 40 crossings a second. So the roamer does not wait for the clock: it promises 100 ms of silence at once, and subscribes behind that.

## Counting what is owed

`up` counts by seat. That misses a vehicle with no seat, which is the worst case, and counts one on a border twice. So the driver works out what is owed from the roster alone, and each vehicle reports the ticks for which every seat that counted was on time. A vehicle that never connects is owed everything.
Only the logs know which commands were informed. Each uninformed command is taken off the vehicles' count, which errs low on a border.

## Keeping the zones uneven

If carriers wander, the zones even out and the test gets easier. They swap in pairs instead, so every zone keeps its size to within two, and the seats that it needs can be worked out exactly. Two spare seats keep full zones from locking each other out after an outage.

## An exact ledger through a spool

A spool tags a move when it takes it, so the seed no longer says which statement has it, or at which tariff. Having the vehicles report their tags would let one bug cancel another. Instead each statement lists its moves with their tags, and the check holds that list against the seed: each once, in order, never early, and at its price.

## A dead spot

Each run lasted 12 s, on a host with a load of 20 to 30, and cut the radios of four vehicles for 300 ms each. A cut costs its own vehicle about 27 decisions.

| Vehicles | `delivery` | Decisions missed | Fail-safe stops |
|---|---|---|---|
| 30 | 12 ms | 107 | 5 |
| 90, of which one that was cut was parked | 3 ms | 84 | 13 |
| 90 | 3 ms | 115 | 46 |
| 90 | 3 ms | 7,486 | 2,909 |

The last run was not traced. A vehicle that was under way stopped 32 to 44 ms into the cut, and was served 3 to 7 ms after it.
With a `delivery` of 3 ms the zone waits 23 ms for the silent seat, for the first 100 ms. The other stops are probably neighbours whose command needed a repeat just then: a watchdog goes by the most that a command can have aged, so it can fire for one that is on time. With 12 ms, about one pose in 400 came after the zone's wait in calm. That trade has not been measured on a quiet host.

## What the first runs found

| Seen | Cause |
|---|---|
| A guard's maxwait was 31 ms of the 40, with nothing left for the radio | The planner knew only the nodes. A `radio` key that charged three tries by a formula was built, and gave way to a plain `delivery` on budgets and ports, which needs no formula in the planner. |
| Retiring two of 60 carriers made a zone late for 90 ms | All vehicles read the nodes' own list of withdrawals, and it seems that 30 on one thread reloaded it together. Each now has a copy of its own. A node also checked every client's signatures again at each withdrawal, and now only looks up their serial numbers. |
| Each timed subscription took a file of 256 KiB | That would be 3 GB for five minutes of crossings. The subscriptions of a client thread now share one. |
| A gap of 4 s at a seat that was vacant for most of it | A miss at the end of one tenure ran on to the next holder's first command. |

A zone makes a step for each free-running track, and times out each silent seat at every one. So an overloaded host logs timeouts as the square of a zone's size: 2.2 million in 12 s for 300 vehicles, at a load of 60. A timeout has since become cheaper, but their number is the same.
