# The outside check of ticks

**The problem.** The whole path of a vehicle's readings and commands was replaced at once: the seat's core, the line, the edge and the timekeeper. Sealing, restarts and allowances changed beside it. The [outside check](outside-check.md) had no `Roamer`, and the port's own report compares totals, so nothing held single readings, commands and stops to the manual.
This check was written by someone who wrote none of that code, before it existed, and was first run on 88084b96. [Its README](../tests/outside/README.md#roamers) lists the promises.

## Choices

| Question | Options | Chosen |
|---|---|---|
| The radio | `BadRadio` is the product's own code, and neither doubles nor changes address. This kernel has no netem. A forwarder on another port is passed by, since a client prefers the address in the directory. | Each vehicle has a network namespace, in which a forwarder listens on the nodes' own ports. |
| What was saved | A roamer has no receipts. | A `complete` ledger reads the poses beside the guard. A reading is owed once a later one has arrived, or the sign-off is saved. |
| Staleness on a busy host | A bound on the clock would fail by chance. The load was 70 to 370 on 32 cores. | A command is stale only by the time at which its `poll` *began*. A stop is late only by laps of the vehicle's own loop. |
| Which troubles fail | A list of the allowed ones caught a real bug, and then failed on a sound message. | A list of those that show a broken session. The rest are counted by their text. |

## Can it fail?

Eight faults were planted in the roamer itself, and each was caught in one run of 25 s.

| Planted | Caught as |
|---|---|
| Commands seem 15 ms younger | `stale`, 893 times |
| A lapsed seat is left out, or its old command is used | `strictest`, 81 times; `fail-safe`, 8 times |
| One seat's lapse, or leaving the last seat, stops nothing | `fail-safe`, 13 times and once |
| One reading, or one command, in 500 is lost | `saved is kept`, 17 times; `no gap`, 8 times |
| The seats of the program before are forgotten | `sign-off`, once |

No fault was planted in a node. Doctored records stand in for those, and run with the tests.

The checker was itself wrong three times. It wanted a timeout at a tick that had been skipped. It owed readings to a seat that was taken again, and was still under its promise of silence. And it wanted a force-off's tag to follow the order, though the shard may be behind.
It also missed one real bug, since it excused any trouble: after a takeover a receipt overtook the opening of the session, and the roamer took its seat afresh. The port's timings showed that first. The check now fails on that build.

## What held

On builds of the new path before it was merged, 39 runs of up to four minutes had about 1.7 million readings, of which 0.42 million were caught as tardy. They had 0.8 million fresh commands, 36,000 fail-safe stops and 11,000 tenures. No reading was doubled or misbilled, and no stale or foreign command was obeyed. Eight stops came over ten laps late, and none 500. Those runs that failed are the finds and the checker's mistakes of this page.

After the merge, 17 runs with 0.77 million readings and 14,500 stops broke no promise. The last two were on 77d87d0a, after the last feature.

| Also tried | Result |
|---|---|
| Restarts beside a dead node (`--rooms`), five runs with 75 faults | Nothing was lost, and every shard went on that should. Two runs failed only to become healthy, as did one of `--edits`. The load was 130 to 230, and in the one that was examined inputs were 24 ms to 2.6 s late. |
| A third site, in one run with roamers and one with 20 of those restarts | No promise was broken. |
| Five copies, on a build that has not been merged, in one run with 14 faults. Two nodes stayed dead, or one disk was old and another empty. | No promise was broken. Those faults are in the commit "Deal the faults that five copies survive, and allow a roamer no needless trouble". |
| The two scripts in which failovers filled the disks | Both pass. The shard drained after 70 restarts. |
| Readers with gaps, five runs of a minute. They were killed, paused and kept away, while nodes died, allowances were edited, a reader was added live, and `apply --stop` ran. | Each of about 52,000 missed messages lay in a gap that was told, with a count that was high enough. The reader with `"stop"` missed none. The script was not kept. |
| A backup of 0.4.0 with a sink's backlog, and a pinned sink that missed both an `apply` and a start | Every bill was right. |

## Finds

| Find | Came | Now |
|---|---|---|
| An `apply --stop` alters two drivers, and one of them tags 8 s ahead. | The old ledger billed 218 of the other's new readings at 1 for 10. | [Refused](bug-change-before-common-tag.md) |
| A pinned sink's node missed a start of 0.4.0 with newer code. | After the upgrade it billed 4 for 12, for good. | [Fixed](old-formats.md#which-module-a-sink-ran) |
| A `change` straight from folders of 0.4.0, with a sink's backlog | 8 for 12 | Fixed |
| Readings went stale after `stay_in` had given up their seat. | `dropped()` was 1 for 23. It showed in every long run of 88084b96. | Fixed |
| A seat failed, as when its commands were older than the replay window. | 228 unsaved poses were thrown away, and not counted. | They are counted. They are still not sent. |
| The [model of members](members-in-the-log.md) had old disks or empty ones, but never both. | With both, its rule lost a committed entry. | The rule asks for one more answer. |
| Of seven more faults planted in that model, two survived. | No shape had both a change and two candidates. The other, a change that begins before the last one's final entry is committed, seems to be safe. | It has such a shape. |

The three wrong bills were each the narrower case of a fix that had landed minutes before. Each came twice in two runs, its control passed, and its script passed after the fix.

## Tests that were replaced

The ten tests of the courier's beat and last chances went with that mechanism. Those of lines are stricter on packets, with 2.1 to 2.3 for a tick against 2.3 to 3.5. They are looser on repair: a reading is late after 20 ms and not 15, random loss is 1% and not 2 or 4%, and a command bears two losses and not three.
The tests that had used a kill for a power cut now delete the boot marks too, and are as strict. So is the one that counts entries under dense timeouts.
Two tests of placement no longer ask that every node leads, since the planner now uses fewer on purpose.

Three cases of `python.backlog` once waited in vain for `up` to end, under a load of 230. They ignored the result of a `stop --timeout 1s`. Pausing the node gave the same symptom, since no node answered and nothing stopped. They now repeat the stop. That this was the cause is inferred, as the output was not kept.

## Not tried

- More than nine vehicles, so nothing of overload, of a shared scan for hundreds of seats, or of many watchdogs on one timekeeper.
- A vehicle with a wrong clock, `expire_after`, a fail-safe's `command`, and new code under roamers.
- More than one run of roamers under each sanitizer. Those two passed, but the tests run it only in the ordinary build.
- A sink with a gap, real power cuts and separate machines.
- A restarted roamer's seat counts for up to 100 ms before its readings are taken, and those are not counted as dropped. The check allows that, since the manual says that a new seat promises silence.

## Two failures by chance

Each was a promise that the checker had made stricter than the manual.

**`outside.roamers_on_bad_radios` failed in 2 of about 55 runs on a crowded host**, both times with a gap in one vehicle's commands. The vehicle had been out of touch when an `apply --stop` took effect. A seat then goes on with the first command after the change, on purpose, since the earlier ones are stale. The manual still described the subscription that roamers once used, which failed and told `on_trouble`.

| Option | Why not |
|---|---|
| Fetch the commands from the ended generation | Nothing there checks a tenure, so it needs a new request and its permit, for commands that nobody may obey. |
| Tell `on_trouble` | A seat's frames do not say that the stop was reached, so it would have to cry wolf at every change. |
| Excuse any gap near a change, by the clock | It would miss a lost first command of the new generation. |
| **Allow a gap only if the next command is the first after a change** | Chosen. Each change adds a seat, and the office notes the count at every step, so no clock is needed. |

The next 52 runs passed, and three of the first 33 had such a gap.

**`outside.promises_hold_under_faults` failed once**, with eight commands that were `stale` at lags of 53 to 93 ms, under a deadline of at least 100. The record was lost. The only code that marks such a command is that for an [age which is not known](../docs/internals/clocks.md#clocks-and-a-sinks-lag), and on one host that needs a node which has yet to hear a peer since it started. The check now allows it from a start until `status` has twice found every node up and every shard current. This is by reading: it did not come again in about 30 runs, nor in some 250 kills that were aimed at it.

A failed check now ends with its causes, in lines that a summary of the tests keeps.

## Five copies, stopped changes, growth and C

All of this ran on a crowded host, with a load of 60 to 200 on 32 cores.

| Tried | Result |
|---|---|
| Five copies beside dead nodes, power cuts and old or empty disks (`--rooms`), in 13 runs | Twelve passed. One broke only `progress`, at a load of 160, and its record was deleted unread. Its counts are those of a run that never becomes healthy. |
| Five copies on seven nodes, with one or two lost until their copies had moved, and crashes and an empty disk around the move | Nothing was lost, and every move ended. Two of six runs never became healthy, since a reader with a maxwait of 20 ms was uninformed. Its inputs were as late in their first 20 s. |
| A node killed at any moment of an `apply --stop`, and kept dead until work went on | One client hung, as below. With three copies, a second node that restarts meanwhile halts everything until the first is back. The manual says so, though a shard would go on by its boot mark. |
| Publishers, spools and durable subscribers in C, in three versions of a struct that grows. Each was killed and came back as any version, through 57 applies, rollbacks and stopped changes and 79 kills of nodes. | Each of about 60,000 messages was billed once, in order, with exactly the fields that its sender, ledger and reader all knew. The script was not kept. |

**A client that connected during a change could wait for ever.** It took its plan from a node that still had the earlier one and no confirmed time. It then asked the others for the time by that plan, and they all refused. The bug was older than changes that go on without a node, but such a node now answers with the earlier plan for a moment when it returns. The client now connects again once it meets a later generation.

Not tried: the roamer in C under these faults, growth in C++ modules and the bridge, and retiring nodes beside five copies.

**`outside.doctored_records_fail` once ran into its time limit**, at a load of 140. Its recorder waited 70 s for a healthy status, and each of 68 cases then read a record ten times the usual size. It no longer waits for that, which three other tests still do.
