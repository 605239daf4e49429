# Tests that are expected to fail

Each bug that stays open needs a test that shows it, and chance in such a test must not fail the whole run.

| Option | Verdict |
|---|---|
| ctest's `WILL_FAIL` | Any failure would count, also that of a script which no longer starts. And a bug that hides once would fail the run. |
| Rewrite each find for the simulator | Most rest on real disks, sockets or processes, which is why the simulator had missed them. |
| The finders' own scripts, in a step of their own | Taken. A script exits with 1 on its symptom alone, and `--control` shows that it can pass. |

The scripts came from a dozen testers, each with its own rig. They were formatted by a tool, and those of one tester share a rig. Merging the rigs would have meant rewriting scripts whose worth is that they were seen to fail.

A script that makes protocol frames by hand passed at first, "after 0 sessions": the protocol had changed, and the node took none of them. It now counts that as unable to judge. **Read the evidence of a test that passes.**

## Finds that are open, and were not tried

Lost data, wrong answers and aborts came first, and the time ran out before these. The README has a line for each cause. Those that were tried are in their bugs' own files.

| Family | Finds | What is known |
|---|---|---|
| Backlogs on a shared thread | `stress-k28-pause-outlasts-its-cause`, `core-others-backlog-blinds-healthy-guard`, `core-tardy-backlog-blocks-the-thread` | |

## Finds of the last testers

Three models tested 4a8eaf1 from outside: one the clients and connectors, one the operator's tools, and one a record of clients' requests under faults. Their finds have files of their own.

The record had 45 runs and 1.58 million receipts, with 538 power cuts of disks, 70 stops, 53 changes and 49 replaced or restored disks. No saved message was lost, doubled or reordered. Four runs did not settle within 60 s, so their last check did not run: two had too small a quota, and two looked starved of CPU. It left out clock steps, failed syncs, fail-safes and Python federates.

### Leads with no script

- A backup copied over a folder can leave a damaged segment that `status --copies` passes until the first scrub, 10 s after a start. Restoring three nodes in turn might lose entries; three tries did not.
- `tail` prints a duration near the least `int64` that `publish` refuses.
- `sum-up` calls an earlier generation frozen, and `history` says after a change that an entry was trimmed.
- Once, on one core of a very busy machine, a stop was suspended at 40.94 s and a statement at 41 s existed. It looks like `cut-off-shard-ticks-through-pause` with no partition.

## Finds against the last fixes

Three models tested the fixes up to e7993ce, and ran each find on 4a8eaf1 too. Five were regressions. Those of 6567a11 and 2044a57 are mended, and the look-ahead's is [open](bug-staggered-crashes.md).

The three fixes were kept. Before 6567a11, plain imports made a guard say "go" over its limit. Before 7cb625e, mended code could not be released, whereas the sound members can. Before 2044a57, a failover counted 100 releases as 153.

**Leads.** A driver that calls `advance` while it waits over a minute to throw is never a trouble. Expired MQTT messages of 30 KB were saved 8.7 s old after a pause, on a busy machine. In 3 of 15 runs with a crashing bank on two overloaded cores, a sink got hundreds of messages again, on both builds. Renaming the data folder itself ends the node at its next restart.

**Two replaced fault tests**, as judged by a model that wrote neither:

- The port's check of its subscriber (7133c65) was wrong, but the new one is not quite as strict. Its kill test should also run with unaligned tags and with gateways, its helper should assert `checked <= statements + 10`, and the surge test should wait for its statements. With those changes (0494ad5) another model accepted it as strict on all that is promised, and noted that a subscriber may now lag by 10 s.
- `segfault_in_load` asserts what it did in b8dfaeb. `NewCodeCrash` has new code that crashes in `load` on a sound state.

## The finds' first scripts, run again

On 64c1cd4, 151 of the 180 passed and 9 showed their bug. Those are known issues, or were mended later (`stress-k30-large-state-endless-elections`, `stress-large-entry-starves-heartbeats`). `stress-k27-timeouts-feed-themselves` has syncs longer than its maxwait, as in `slow-syncs`.
Thirteen could not judge for want of Mosquitto in that checkout; they and those two pass on 5e54ac6. Seven more never reach their trigger: `guards-idle-clients-lock-operators-out`, `operator-change-after-kill-future-stop`, `operator-k4-join-again-outvotes-history`, `operator-pending-stop-disables-skip`,
`operator-request-stop-overridden`, `order-empty-struct-list-cannot-load` and `stress-k26-subscriber-holds-full-shard`. Each has a fix with a test of its own, but that the fix is why its setup fails was not checked again.

## Testers of 64c1cd4

| Part | Finds | What held |
|---|---|---|
| A checked record | 6: five of clocks, and a leader's stalled disk | 23 runs with 1.95 million receipts, 55 power cuts, 49 bouts of failed syncs or writes and 79 clock steps. No saved message was lost or contradicted. |
| Clients and connectors | 6: five of the bridge, and Python's flags | 51 random federations over TLS, with 3.3 million steps. |
| The operator's tools, and the manual | 6, and 28 untrue or contradictory statements | 248 random backups and restores, and 25 upgrades from b8dfaeb. |

Eight more tested the fixes, and found a regression in nearly every group of them. Two fixes were undone, wholly or in half. **The narrow second fixes had regressions as often as the first.**

### Leads with no script

- A failed write to the incident log only warns, and `status` seems not to notice.
- A client's type check ignores the units of `std::chrono`. `check` never compares the enumerators at a connection's two ends.
- `tail` may miss a stop if the one node that it asks for the directory is frozen. A client's first connection, and `canvass`, still count its own pause against their timeouts.
- `certify --renew` seems to renew expired clients that were meant to be short-lived. `--stand-in-for` may outlast the start that it was meant for.
- `status --copies` exits with 0 after `restart --node` with new code, although a replaced disk of that node would lack it.
- At the first start after a `change` that migrated it, a federate whose new code cannot load its state is quarantined, and does not keep the earlier code.
- `merge --from` a time past the run's end gives "1 owed". `incidents` exits with 2 on the folder of a node that a change added (`fixb-incidents-added-node-lost`).

## Fresh seeds on a7a37e7

Four of 50,000 failed in the simulator, and five of 180,000 runs of the sequential model. The last four rows fail alike with the first row's fix.

| Seed | What | State |
|---|---|---|
| 817559 | A loop stood still. | [Fixed](bug-busy-loop-never-solved.md). |
| 843186 | A cycle of microsteps over three shards has more tags than round trips, and runs at a quarter of real time. | Open: `loop-slower-than-its-tags`. Each tag takes a commit in each shard, so only placing it in one shard helps. |
| 841297, 846107 | An overrun of 16 to 18 ms has a cause, `frozen` or `recovering`, that the check cannot account for. The second has wrong clocks. | Not traced. They look like [a pause while time runs slow](simulator.md#a-pause-while-time-runs-slow). |
| Model, 3695 and 4049 | A replay from a snapshot counts one more round towards the limit on microsteps. | Harmless short of that limit, by reading: a snapshot does not say which actions a tardy handler scheduled. State and outputs are equal. |
| Model, 10085, 13169 and 15955 | A federate timed out a sender in its own shard. | Not traced. The manual allows it after 8 rounds and 2.5 ms. |

## A test that overloaded its own node

`Surroundings.WhatSinksPrintedOutlastsAnExitWithoutADriver` failed once under TSan, in a whole run: its node did not answer `stop` for 10 s. To say that a beat had come, its sink ran `touch` through `system` every 10 ms, which probably takes longer than that under TSan on a busy machine; it was not timed. The sink would then hold its thread, as in `tardy-backlog-blocks-the-thread`. A sink that was slower than its input made `stop` exit with 2 then, which is [now fixed](cycle.md#bystanders-of-a-backlog). That load is no part of what the test checks, so the sink now makes the file itself. The assertions are unchanged.

## A check that took a stop for a standstill

In the same run, `outside.promises_hold_under_faults` failed with "picket gave bell nothing for 10.7 s". Its record shows that the picket stood at a stop tag, as it must, for the 11 s that other shards needed to work off a backlog of 22 s under TSan. The check owed it commands meanwhile. It now leaves out the time from a sink's last command before a stop tag, if that is within 1 s of the tag, to the end of a stop that completed. The limit of 10 s, the workload and the seed are unchanged. The same record passes with that, and fails without it.

A model that wrote neither change accepted both as strict on what is promised. The exemption has no doctored record yet. It also saw a lead: `status` said that a shard had stood at a stop tag since that tag's time, even while it still worked. A leader does not report when it got there, so `status` now says when the stop was due, and whether the shard has work left.

## Fresh seeds and the port on 8ed4efd

Three of 12,000 seeds failed. 909215 is a cycle over three shards that advances at an eighth of real time, as in `loop-slower-than-its-tags`. 907834 and 910904 have overruns, `capped` and `busy`, that the check cannot account for, and were not traced. 907834 fails on a7a37e7 too. The other two pass there, which may be chance, since a seed is the same run only at one commit.

One run of the port for 60 s, with four nodes on one disk and straight after the tests, was 9% on time. It had no violation in 122 million messages, and an exact ledger. It was ended from outside after 130 s, when it had printed that.

## Testers of e5b51a5, and of its fixes

| Part | Finds | What held |
|---|---|---|
| A checked record | 1: [an overtaken bridge](bug-overtaken-bridge-exits.md) | 1.2 million receipts, 145 stops, 98 changes, 93 power cuts and 34 replaced or restored disks, with no loss or wrong answer. Four of 46 runs did not settle on an overloaded host, so their completeness was not checked. |
| Clients and connectors | 11: four of fail-safes, and seven of Python | 187,000 messages through 551 kills, signals and pauses. |
| The operator's tools, and the manual | 7, and 34 untrue or contradictory statements | About 800 random restores, replacements, vouches and changes. |

Eight more tested the fixes and their repairs, and made 32 finds, of which 18 were regressions. Three attempts were undone: keeping Python files that are run by path, letting a thread go on after a stray signal, and taking `k` for a prefix. The second had lost 440 of 500 saved bills. **Every group of fixes had a regression that its own tests had missed.**

On 7af5b5d, after the last fix of the C++ code, another model checked a record of 14 runs, with 470,000 receipts, 42 stops, 22 changes and 11 replaced or restored disks. It showed no loss or wrong answer. One run on an overloaded host fell 88 s behind, as in `loop-slower-than-its-tags`, so its completeness was not checked. In another, handing a shard back after `drain --undo` took 2.5 minutes, which was not traced.

On 3d8088e, 165 of the 180 first scripts passed. The six that showed their bug are known issues. Nine could not judge: the seven that never reach their trigger, and `guards-report-invents-missing-decisions` and `stress-k28-pause-outlasts-its-cause`, on a busy machine.

## What the fixes of 0.4.0 left

The list is in the README again, and CI runs its tests after the others. A test that passes or cannot judge fails nothing, since many depend on chance. The step fails if most cannot judge.

These remainders were read in the code or seen once, and have no script yet.

| Part | Remainder |
|---|---|
| Seats | If a seat's first stage is quarantined or slow, the second makes its last step by a timeout, and later moves reach no handler. An unlimited wait was built, and broke the promise on maxwaits in seed 5000174. A failover begins the count of silence again. Forcing off a holder that promised far ahead frees nothing until then. |
| Code | A release lets later code that came alone replace code that threw, even across a tariff, and nothing checks that it understands the earlier params. A rollback of Python deletes the kept data before it loads the code. `restart` does not say when nodes set their files aside. A tenure's first state is not logged if `initial` failed, memory was suspect, it is over 240 MiB, or an earlier release logged the sign-on. New code that cannot take a vacant seat over quarantines it at the next sign-on. |
| Copies | Beside two tried folders, a sound log is still cut if its node has not restarted since their snapshots and the trial started that node over 8 times or never. After over 128 such starts it is set aside. A stale vacancy of 0.3.0 is still trusted beside a backup from that vacancy. |
| Clients | A bank's durable subscriber may have to read on before it can flush after a change; acknowledging by tag would mend that. `timed_for` stops recording after a change. A change can take a session's count from a log that it sets aside. If one change renames a port and gives another its name, a durable subscriber with later tags of the first may miss the second's messages across a further change. |
| The spool | Its reserve does not help on a copy-on-write file system. |
| The bridge | A reading is still stamped late at QoS 0, or if the shard fails just after it answers. It ends for a route to a seat's port. A command that the broker's rules deny counts as sent. A resend may be both saved and listed in `dropped.jsonl`. |
| Devices | They run on while the fail-safe process loads the modules, and for good if that takes over 60 s. `status` does not tell of a driver that cannot reach its node. |
| Crashes | Memory that leaks over many calls is charged to nobody, and a module that hangs as it loads is not caught. |
| The black box | `replay --to` compares no state if a later step comes before the next snapshot, and says so. Damage to the start of a file's last block looks like a torn write. A restarted spare node does not know an applied `folder`. |
| Small disks | In two of six runs with disks of 170 to 200 MiB, they filled up as a backlog drained, and shards stood for the minute that was watched. With full shards, `apply --stop` seems to outlast its `--timeout` by a minute. |
| The page | It has said "the leader was late" of a killed node, which a script did not bring back. |

Models testing from outside also tried these leads.

| Lead | Result |
|---|---|
| Moves of an overloaded port were "never billed" | It showed in one run of five, and was no loss. The example handed them to the spools up to 70 s late, and the next run billed each once. |
| Devices run on if their node's folder is gone; a module that crashes as it loads; 30 s for a spool to find a restored federation | They showed, and are fixed. |
| Timers' charges after a restore; a late move after a change; a client that ends; an older broker's state; `message_size_limit`; `incidents` after a restore; a halt on one `bad_alloc` | They showed. Each has a file of its own, or a line in the README. |
| A blocked fail-safe holds the commanding thread; a subscription to a bank lacks `presence`; `fleet` prints escape codes; `apply` ignores an edited port; `restart` is slow with a silent vehicle | They showed, and have no script. |
| Old commands after a shared clock lead; a grown enum's middle version; a renamed Python rule; a broker's crash with the advised settings; a cut-off shard at a stop; folders made twice; `history --mcap` during a change | They did not show in light tests. |

Four tests failed once each in a run on 32 cores with a load of about 90.

| Test | What was seen |
|---|---|
| `outside.promises_hold_under_faults` | No promise of safety broke. A guard stayed uninformed in half its decisions, so `status` was never healthy. The recorder then gave up without a stop, and "a node did not exit" follows from that: the nodes' logs show no stop. So this failure is no sign of a node that cannot exit. Why the guard stayed uninformed was not traced. |
| `python.backlog_test` | `up` puts tag 0 further ahead if loading is slow, and the test had stopped and started again before it. It now waits until its moves' tags have passed. |
| `python.deploy_test` | A trial of 1 s passed code that throws at every tick. Probably no tick ran in that time, which a trial should not take for success. It was not traced. |
| `port.driver` | A retired vehicle had not signed off when the test stopped the port, 8 s later. The likely cause is [an overflow](bug-endless-timeout-overflows.md) in its search for seats. |

The outside check failed in the same way under the thread sanitizer, beside the linters and nine more sanitized ports, at a load of 112. There federates were up to 24 s behind while they waited for no input, so the nodes lacked processor time. The sanitized passes now begin after the linters.

Two tests of the black box failed once each under sanitizers. `only_what_is_near_an_incident...` assumed that a second process follows within 1 s; a pause there brings its failure back, and it now checks the recorded times.
In `it_keeps_to_its_size...` the marked step was gone. Its box fills in about 7 s, so the mark may have come too late. That was not traced, and four more runs passed.

[Later runs](bug-tests-that-failed-now-and-then.md) traced most of these.

## Testers of bb8dd6ad, and of the fixes after it

| Part | Finds | What held |
|---|---|---|
| A checked record | 5, all wrong bills from code or params | 14 runs with 129,000 spooled moves lost, doubled and reordered none. Four of them lacked `verify`, and two were not checked for completeness. |
| Clients and connectors | 8 | 88,000 messages through 124 runs of `apply --stop` with kills and pauses, and 64 kills as old spools were converted. |
| The operator's tools | 8 | All ten runbooks billed rightly with a silent vehicle, though six show `healthy` where `status` then does not. So did 51 of 52 random sequences of operations. |

Three more tested the fixes, and made 15 finds, of which 14 were regressions. One fix was [undone](bug-spare-drops-unrecorded.md). The repairs had no tester of their own.

On 6b6a361e, one of 3,700 fresh seeds over all five ranges failed. That is 611254, whose stop was slow, and it was not traced.

## Testers of 09087089, and of the fixes after it

| Part | Finds | What held |
|---|---|---|
| A checked record | 5 | 21 runs with 752,000 receipts lost and doubled none, though seven ended early. Eleven had shards with two copies. Of 1,071 single I/O errors, five went wrong, which are two of the finds. |
| Clients and connectors | 10 | 340,000 messages over 28 changes, and 24,255 spooled moves over 29 changes and 12 restores. |
| The operator's tools | 7 | About 90 random runs of eight operations billed rightly, with over a dozen upgrades from 0.3.0. |

Their finds cover several of the remainders above: the reused port name, the bridge's seat route and denied commands, escape codes, an edited port, and a release across a tariff.
These did not show: a vacant seat's quarantine, a spare node's `folder`, a count from a log that is set aside, and a blocked fail-safe in a Python client.

Four more tested the fixes, and made 17 finds, of which ten were regressions. Three of those were repaired, and one is a known issue. The other six went when two fixes were undone: dated sets of Python's data files, and holding back only what fills a disk. Neither the repairs nor the undoing had a tester.

Seed 3600051 runs out of the simulator's 300 s. Two of its federates form a cycle across shards, and gain 20 ms in each second, as in `loop-slower-than-its-tags`. Given 369 s, it passes.

These were seen, and have no script.

| Part | Lead |
|---|---|
| Changes | A `stop` that overlapped `apply --stop` once exited with 0 while four nodes ran. After a `change`, hosts that kept the old module billed old code at the new price. A client that runs on despite `--shift-names` reaches its neighbour. |
| Code | `status --copies` can pass while a replaced disk lacks a backlog's code. One backup of 0.3.0 lacked such code, and was refused. A failed load of code that only a backlog needs takes a restart. |
| Memory | `status` is healthy while a state cannot be saved. A leader that was short of memory exited twice. |
| The page | A broken certificate for browsers keeps it from taking up the node's own renewed one. |
| The bridge | After changes and kills it often says that there may be a gap, with nothing lost. |
| Text | `apply` prints control characters raw, and `history` prints U+009B. |

## Testers of fb9344f6, and of the fixes after it

| Part | Finds | What held |
|---|---|---|
| A checked record | 5: four wrong bills, and `stop` beside a change | 46 runs with 1.17 million receipts, 200 power cuts that really dropped writes, 220 partitions, 44 changes and 17 restores. No confirmed message was lost, doubled or contradicted. Seven of those runs failed through the harness's own mistakes. |
| Clients and connectors | 11: two losses, three devices that ran on, and three wrong answers | 18 runs with 3.9 million deliveries and over 100 changes had no gap. |
| The runbooks, from the packages | 9, and eight wrong or missing sentences | All ten runbooks billed rightly beside a silent vehicle, and so did 116 random runs, 20 of them upgrades from 0.3.0. |

Four more models tested the fixes, and made 29 finds, 16 of them wholly or partly regressions. Each bug's file says which were repaired, and the README lists the rest.

A model that wrote none of the code then checked a record on 6a1fc01e, before the last repairs: 17 runs with 421,000 receipts, 71 power cuts of nodes, 206 vouches, 11 changes and 6 restores. No confirmed message was lost, doubled or contradicted.
It found [one bug](bug-downed-shard-runs-withdrawn-code.md). It left out the bridge, Python, fail-safes and the black box.

Of 20,000 fresh seeds over the five ranges, five failed, for [one cause](bug-move-never-catches-up.md). None was a failure of safety.
Fresh seeds on c25bbc22 gave [two more failures](bug-two-untraced-seeds.md), which are open.

Of the notes below, those on a client's clock, `status --copies` and a `stop` beside a change showed, and have bugs' files now. An async `__call__`, `tail` at a frozen node and a node's folder that is gone at a kill did not show.

**Leads with no script**, each seen once or twice unless it says otherwise:

- Overlapping bridges left 350 ms with no command in one of five handovers. Twice a bridge sent some hundred events again with no crash, after it "gives its queues other names".
- One newly allowed topic among 298 denied ones still waited after 40 s.
- After `force-off --holder` with a shard down, `fleet` says forced off, yet the vehicle takes a seat.
- When `apply` gives a node a Python shard that it has not loaded, only that node's log says that it needs a restart.
- When `stop` wins a race with `apply --stop`, `apply` waits for two minutes. A second `apply --stop` said "Nothing was changed" while the first was making the change.
- `restart` beside a silent vehicle had not returned after a minute.
- A suspended Python program whose main thread has exited gets no stop written.
- A seat's stage that calls `end_stream()` at the sign-off books none of its late moves. By reading, a correction in an epilogue gets no reply from outside the seat.
- By reading, the simulator's `check_fresh_starts` counts an epilogue as a tenure. No ordinary seed reaches one.
- With another node left drained, a retirement had not ended after 100 s, and `apply` named no obstacle.
- `test_a_node_that_has_just_frozen...` in python/tests/apply_stop_test.py once saw `apply --stop` succeed beside a node that it had stopped by a signal. Its output was not kept.
- Four ticks ran 16 to 26 ms past their maxwait with no overrun on record, which may be the harness.

### What those fixes left

A model that wrote none of them tried six cases that stood only in the journal. Each showed in every run, each control passed, and all are known issues now. No fix was tried, for lack of time.

| Case | What was seen |
|---|---|
| [Three cuts of the list's connection](bug-mqtt-restore-strands-queues.md#three-cuts-passed-for-a-refusal) | Ten of 20 confirmed readings were not saved. After two cuts, all were. |
| [A wrong clock, and one peer paused](bug-a-client-took-one-nodes-clock.md#a-node-that-heard-fewer-than-two-peers) | The first tag was 2 min ahead, and the second reading was refused. |
| A `change` straight after a restore | A move was billed 205 for 105. |
| [A cause that lasts at the release](trials-and-mending.md) | A move was billed 305 for 105. |
| A `change` amid a restart | Both modules were refused. |
| [Lost code of a federate that would not wait](old-formats.md#changes-and-backups) | `backup` exited with 0, and `restore` with 2. |

**A lead, seen once.** Two of three nodes were killed, and one came back with its clock 2 min ahead, 6 s before the other. A shard then had no leader when a client gave up on it, and each of the two waited to hear from the other, or to be vouched for. It was not traced, and may be the documented wait after two nodes fail.

## Releases that still mix

Six leads came from reading the code after [the outside check of releases](outside-check-of-releases.md). Five gave wrong bills on real processes, at least twice each, and their controls passed. The causes were read. Each row says whether its fix is built.

| Case | What came | Cause | A fix |
|---|---|---|---|
| An upgrade after an `apply` and a start with newer code | 8 for 12, both with a module for the sink alone and on a node that held only the sink. | `as_last_run` prefers any logged module, and the only one that a log names for a sink is the applied one. | Prefer the module that the node last started with, unless an `apply` had replaced it. This is [built](old-formats.md#which-module-a-sink-ran). |
| An upgrade of a node that lacks a sink's applied module | 6 for 12, if the node was down since before the `apply`, or its `code/NAME` was deleted. A node or a new disk that had caught up under 0.4.0 had the module, and billed rightly. | Each node picks a sink's first module from its own folder, and passes over one that it lacks. `bind_to_first` then logs the leader's pick. | Bind such a sink to the module that its shard's committed settings name, and let it wait for that. This is built too. |
| A change before a common tag | 36 for 12, for about 0.5 s of tags. | `give_schedules` begins a stage that cannot keep its schedule at once, and the others at the common tag. Stages are linked only by work from before the stop. | [Built](bug-change-before-common-tag.md): such a change is refused. |
| A new driver before a common tag | 1 for 10, for under 0.2 s. It needs a stop of under a second, and did not show in a slower run. | The driver begins at the start, but `first_tag_of_release` puts the ledger at the common tag. | Built likewise, and `apply --stop` waits for the tag. |
| A ledger is applied while its driver is behind | 100 for 10, for as long as it ran. | `find_split` gets only what differs from the confirmed modules, and the driver does not. | Count a device that is behind as altered, so that `apply` refuses. This is built. It first went by the device's type, which refused needlessly, and missed a node that did not answer. Now it asks each device's own shard, and refuses what it cannot know. |
| The same with `--stop` | 100 for 10, for five to nine readings. | `find_readings_after_stop` also compares with the confirmed module. | Export the modules that each node's devices run, and compare with those. This is built. The folder's list was not enough: it names what the *next* start opens, and after a `restart` that failed it billed 100 again. So each start also notes what it opened. A driver with no export counts as altered. |

## What is not listed

These notes of what a fix left have no script and no row in the README. Nobody has tried them on the present code, and later fixes may cover some.

| Kind | Where |
|---|---|
| Clocks | [A client's clock](bug-a-client-took-one-nodes-clock.md), [commands' ages](bug-old-command-fresh-by-wrong-clock.md), [time from the logs](bug-time-from-logs-omits-outage.md) |
| Python | [An async `__call__`](bug-python-code-never-run.md), [rounding](bug-python-second-module-loses-rounding.md), [frozen values](bug-python-shared-frozen.md) |
| Files and types | [Two readers of a plain integer](bug-ends-disagree-on-meanings.md), [sorted rows](bug-rows-sorted-and-edited.md), [totals](bug-totals-become-federates.md) |
| The port | [One crash of `port_vehicles`](bug-crashes-in-a-large-stop.md) |
| The bridge | [Messages in flight](bug-mqtt-broker-loses-in-flight.md). Overlapping bridges may leave 0.5 s with no command at the handover. |
| Tools | [`restart` beside an old trouble](bug-restart-excuses-new-harm.md), [`status --copies`](bug-false-go-aheads.md), [overruns after a silent link](bug-overrun-hid-in-the-socket.md), [`tail` at a frozen node](bug-tail-misses-stop-at-frozen-node.md), [a stretch of incidents in doubt](bug-failed-incident-log-unreported.md) |

The leads in the sections above have none either.

One lead gave no wrong bill: a variant in a `State` loses its last alternative by one `apply`, and regains it by the next. A state that held it was right afterwards. Another alternative in its place was refused, and the code that lacked it quarantined its federate.
But the regained one is let on trial without `--trial 0s`, since the table of the state's names still has it. By the code, a trial that then goes back quarantines that federate. That was not tried.

## A second test that overloaded its own node

`Surroundings.AProgramThatASinkStartsInheritsNoSocket` ran a shell every 10 ms too, and once never became healthy under the address sanitizer on a busy machine. Its sink now does so for its first 50 beats, which is more than the test reads. The assertion is unchanged.

## A copy that halted after it was vouched for

Of 9,300 fresh seeds around the work on [lateness](lateness.md), one failed. In 804180 a copy halted with "another process has taken this copy's place". Its disk had been vouched for twice, 0.3 s before, amid one-way cuts, clock steps and power losses.
No checker found a loss or a wrong answer, and the stop completed. That seed is another run now, so it was traced in the old build with a debugger.

The product was at fault, and the clock steps were beside the point. The copy's place was [vacant](vacancy.md). The first vouched process chose a start number above the vacancy, began to save it, and put it on its messages at once. Both peers learned it. The power failed before the save had finished.
The second vouched process thus went by the older number, and a peer told it that it had been replaced, by its own dead predecessor. Votes and acknowledgements wait for the disk, so only time was lost. An ordinary restart claims a higher number, and ended the halt.

A claim already waits for its own disk before it is sent. Now this number does too, which costs such a start one sync. Meanwhile the copy ignores refusals that its new number will outrank, or a slow disk would make it choose again without end.
Letting a vouched process outbid any number was rejected, since an old host could then shut out its replacement.

Two tests, `Vacancies.AVouchedCopy...`, stall the disk during a vouch. Both fail without the fix, one with the seed's halt. With it, 200 seeds of the simulator passed.
Of 4,000 fresh seeds of the random faults with vacancies, the same two made no progress before and after it (500890 and 501670, both with tried backups). The first passes now that an empty disk [forgets false hearsay](vacancy.md). The second was [the fault of the test](vacancy.md#stalls-that-were-traced).

## A publisher that rightly gave up

The outside check failed once on a busy host, when a publisher exited after its 10 s without progress. The nodes had stopped for 3.4 s, and had started again just inside a cut of 6 s, through which they could not all meet. The next fault killed the publisher's leader about 0.3 s after its election, which is less than a client's retry in an outage.
The cuts are drawn by tag and the other faults follow each other, so a slow host can line them up in this way. A longer timeout for the clients would have hidden real stalls. The checker now excuses just that pattern, and counts it.

On a host with a load of about 100, two outages in a row and a slow start under the address sanitizer used up the same 10 s. That was not excused.

## A recorder whose clock was behind

Under the address sanitizer, the outside check once waited in vain for a healthy status. A federate with a maxwait of 20 ms stayed uninformed for two minutes, which looked like lateness that outlasts its cause.
But its input was always 85 to 100 ms late, and came from a client that tags by the recorder's clock. The recorder set that clock by `status`, whose exit takes about 100 ms under that sanitizer, and was 105 ms behind. So the verdict was right. A local run now bounds that error by the origin in its ticket.

## Fresh seeds with schedules

These ran on 3304c5dd, in the ranges from 7,310,000 (10,000 seeds), 640,000 (5,000) and 2,008,400,000 (5,000). None failed on a bill or lost a message.

| Seed | Failure | What is known |
|---|---|---|
| 7319445, 642287 | A federate outside billing ran tried code after its second trial had ended. | In both, the deciding node started with a wrong clock between the trials, so the second ended before the first. The step was within the first one's logged span. The stretches were merged, but the edition gave the earlier of the two ends, so a way back could also have returned too soon. A trial now ends no earlier than the one that it follows. The check is unchanged. |
| 5001762, of a later build | A federate outside billing ran confirmed code half a second before its tag. | Its leader restarted with half of a version taken, and the next took it again. The second time, the tags of a withdrawn trial went to the binding that now followed them. Each federate now records the version that it has had. Telling that from the schedule alone was tried on paper, and fails once two withdrawn trials are merged. |
| 2008401388 | Not every client was served within 30 s. | It is not traced, and is listed. |
| 641139 | It passed the limit of 300 s of processor time. | Its tags advance by 38 ms in each simulated second, as in the listed cycle that is slower than its tags. It was not run to its end. |

- By reading, a field that a type has gained could be misread if one change merges two groups of ports whose rolled-back fields differ.
- One of 13 runs of the outside check with `--rooms` broke its `progress` on a crowded host. Its record was deleted unread.
- After a pause, `Recorder::part_of_outage` may record overruns for steps that were not late, as in seed 2672 at bc59c76b.
