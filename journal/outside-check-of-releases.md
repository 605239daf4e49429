# The outside check of releases

## The problem

Schedules replaced every other way of choosing code. Their own tests share the engine's idea of a span, and most run in a simulator. So a model that wrote none of that code tested it from outside, with real processes and an oracle of its own. It also read the proofs of what no system can tell, and the changes to the tests.

## The promises

| | Promise | How it was judged |
|---|---|---|
| 1 | A move is billed by the release of its tag, however late it comes. | Each bill is held against the tags that `apply` and `change` reported. |
| 2 | All of billing, with its sinks, gives a tag one release. | Four stages each stamp the bill with their code and params. |
| 3 | Unconfirmed code runs only in its trial, and never in billing. | Guards stamp every tick. After `refused` or `went back`, no bill may have that release. |
| 4 | A killed `apply` takes effect at one tag or not at all. | Bills in tag order must pass through the releases in order. |
| 5 | A mend reaches only the named federate, and `release` only tries again. | A fix has a bit of its own in the stamp. |
| 6 | No start changes any code. | Hosts' files are overwritten with other releases, or deleted. |
| 7 | Nothing confirmed is lost or billed twice, and each state goes on. | Clients send their whole input again at each start, and each stage counts its moves. |
| 8 | Changes, backups and folders of 0.4.0 keep all this. | They are mixed into the same runs. |
| 9 | Python reads only its module's files, and versions share nothing. | The version is in the main file, an import, a data file or the environment. |
| 10 | A device moves only by `restart`, a change or a restore, and is stopped however its program ends. | It logs each command and stop, with its version. |

## The method

Three or four nodes ran in network namespaces, with certificates, and with their folders in memory. A gate and three vehicles sent about 100 moves a second through meters, two `complete` ledgers, an invoice and a sink. Each stage was C++ or Python, as the seed chose.

One thread applied releases, killed and paused `apply`, mended, changed, backed up and restored. Another killed, paused and cut off nodes, replaced disks, killed Python children and silenced vehicles for up to 30 s. `verify` and `replay` ran at the end. Beside that there were 71 directed cases. The rig is not in the repository.

**Can it fail?** On 0.4.0, 8 seeds of 12 gave wrong bills: by a sink with no common tag, by a tariff that a handler read, and by a tariff in the environment.

## What held

No random run broke a promise. The table has 80 seeds with 30 to 60 s of operations each, on a busy 32-core virtual machine, at commits from 3ea973c9 on. The last 8 ran at eee7ede6, where all the directed cases passed too.

| | Count |
|---|---|
| Bills, and guards' ticks | 537,841 and 322,536 |
| Applies in force, gone back, killed and refused | 400, 140, 142 and 49 |
| Mends, changes, restores and upgrades from 0.4.0 | 26, 39, 37 and 14 |
| Kills of one node, and of all | 109 and 59 |
| Pauses, cuts and replaced disks | 129, 125 and 69 |
| Kills amid an `apply --stop` | 36 |
| Silences of a vehicle | 159 |
| Clean results of `verify` and of `replay` | 80 and 80 |

The audit hook refused 46 of 52 ways to read an outside tariff. The other six are the limits that the manual states: a link's target or a file's size in three, and an undeclared file beside the module in three.

The oracle is exact for billing. For guards it allows a trial's code from the start of `apply` to its end, or 10 s longer if it was killed or left in doubt. In the runs that began on 0.4.0, it ignores the sink's version for tags before the upgrade.

## The finds

No wrong answer came from the random runs. Most finds came from asking what a rule leaves out, or what narrower case a fix has left.

| Find | What came | Outcome |
|---|---|---|
| A federate that feeds only a later stage was outside billing, by the design. | On 0.4.0, a withdrawn trial billed 7 for 5. | It is billing. |
| A release moves a factor from a driver to its ledger. | On 0.4.0, 100 for 10. | `apply` refuses it. |
| The design left an idle federate's tardy handler in withdrawn code. | Read only. | The leader switches before that call. |
| One `mend` for a bank that is stuck in two releases. | Read only. | It is refused. |
| `mend` with the earlier file, or given twice. | 5 for 7, with a remark after the bill had left. | Refused without `--reuse`, in a8c4bc5c. |
| The other copies of a Python device's shard lacked its type. | Two nodes of three ended at their start. | Fixed in 771f61f5. |
| Hosts have the next release at the upgrade, and the sink takes it. | 144 for 120. | Fixed in 8f042e7a. |
| After that fix, a driver still took it. | 1 for 10. | Fixed in ef8b4192. |
| An upgrade with no `files` hides a tariff from a handler that has a default. | 1 for 5, with a warning. | The migration refuses, in ef8b4192. |
| The old driver publishes after the tag of an `apply --stop`, and the new ledger bills that. | 100 for 10, for about 40 ms. | Fixed in eee7ede6. |
| A device after billing takes late moves with its new code, after an `apply --stop`. | 144 for 120. | Fixed in eee7ede6. |
| A stop command prints to a pipe that died with its client, or hangs once. | The device ran on. | Fixed in 83525ca0. |
| A node is killed just as it starts a Python child. | Three idle children outlived their nodes in all these runs. By the code, the child asks for its parent too late. | Fixed, with no outside check. Watching the pipe too did not end it, since the child slept with no limit and never looked. |
| A last write is damaged beside a replaced disk, or a node crashes before `status` is read. | The loss left `status` healthy. | Fixed in ce7914a6. |
| Twin folders are written over the originals, and so keep their inodes. | They went on without five saved messages, though the third node answered. | Fixed in ce7914a6. |

## The proofs

| Proof | Verdict |
|---|---|
| [Two disks return to before their last write.](what-no-system-can-tell.md) | It holds. It does not cover one that returns beside one that is damaged: a system could warn of that, and only the node's log does. |
| Two snapshots of whole disks | It holds only while the third copy is silent. The first text claimed more. |
| A memory snapshot | It holds where there is no signal. A VM generation id alone is a signal that the node does not read. |
| [A broker loses unnumbered readings.](bug-older-broker-state.md) | It holds for whether any were lost. A marker could still show some returns to an older state. |

## The changed tests

No assertion on a bill or on stored data was lost whose subject remains, and no released archive was edited. Two deleted tests still have a subject: retiring the only node with a backlog's module, and restoring an incomplete backup of 0.4.0. Both held from outside.
The simulator has one new excuse, for a new leader that waits for a module, and it is bounded by that load. `tests/outside --more-faults` no longer moves any code.

Two changes do loosen tests, because a trial fails on a host that is too slow. The new test `outside.code_is_applied_under_faults` was taken out of the runs under sanitizers. About ten tests now apply with `--trial=0s`, so fewer show that sound code passes a trial on real nodes.

The scripts of 28 removed known issues were also run unchanged. Fifteen passed, and two fail as the new rule says they must. Eleven could not judge, mostly because their modules declare no files.

## What was not tried

- Deadlines under a release, since the host was too busy. Power losses that drop unsynced writes, full disks, wrong clocks and lossy links.
- Seats, spares, drivers and devices in the random runs. They had only directed cases.
- Two narrow cases that were only read: an `apply --stop` of a driver before the tag of the last live release has come, and one whose driver was applied earlier and never restarted.
- Folders from before 0.4.0, black boxes, spools, stand-ins and virtual environments.
- The fixes of roaming, names, certificates' clocks, a route's `sequence`, incident logs and VMClock.
